#include "tunnel/tracer.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include <fmt/format.h>

extern "C" const char __executable_start[];  // The linker's name for where the program was loaded.

namespace farlist::tunnel {
namespace {

constexpr uint32_t kSlowFrom = 11;  // Round trips.
constexpr uint32_t kVerySlowFrom = 20;
constexpr size_t kRows = 14;
constexpr size_t kExamples = 8;

// "Index::propose", from the symbol of farlist::Index::propose.
std::string name_of(const char* symbol) {
  std::vector<std::string_view> names;
  for (symbol += std::strspn(symbol, "_ZNKL"); std::isdigit(*symbol) != 0;) {
    char* text = nullptr;
    const size_t length = std::strtoul(symbol, &text, 10);
    const std::string_view name(text, length);
    if (name != "farlist" && name != "_GLOBAL__N_1") names.push_back(name);
    symbol = text + length;
  }
  return fmt::format("{}", fmt::join(names, "::"));
}

}  // namespace

Answer<CoroutineNames> read_coroutine_names() {
  std::FILE* const symbols = popen(fmt::format("nm /proc/{}/exe", getpid()).c_str(), "r");
  if (symbols == nullptr) return system_failure("cannot run `nm`");
  CoroutineNames names;
  for (std::array<char, 8192> line; std::fgets(line.data(), line.size(), symbols) != nullptr;) {
    const char* const symbol = std::strstr(line.data(), " _Z");
    const bool resumes = std::strstr(line.data(), ".actor") || std::strstr(line.data(), ".resume");
    if (symbol && resumes) names[std::strtoul(line.data(), nullptr, 16)] = name_of(symbol + 1);
  }
  pclose(symbols);
  if (names.empty()) return failure("--trace needs `nm`, and a program that has its symbols");
  return names;
}

// A step is named after the coroutine that awaited it, and that one's caller or the task's root.
Tracer::Stack Tracer::name_stack() const {
  Stack stack;
  std::vector<std::string> names;
  for (size_t depth = 0; depth < codes_.size(); ++depth) {
    const auto known = names_.find(codes_[depth]);
    const std::string name = known != names_.end() ? known->second : "?";
    if (name.starts_with("floor::") && !name.ends_with("::run")) stack.caller = depth;
    const bool says_nothing = name.starts_with("floor::") || name.starts_with("tunnel::") ||
                              name.starts_with("detail::") || name.starts_with("Scheduler::") ||
                              name.starts_with("Group::") || name.starts_with("Memory::try_") ||
                              name == "Memory::retry" || name == "first_on";
    if (!says_nothing) names.push_back(name);
  }
  names.resize(std::max<size_t>(names.size(), 2));
  stack.step = fmt::format("{} > {}", stack.caller != 0 ? names[1] : names.back(), names[0]);
  return stack;
}

void Tracer::note_reply(TaskFrame task) {
  codes_.clear();
  for (TaskFrame frame = task;; frame = frame.outer()) {
    std::memcpy(&codes_.emplace_back(), frame.handle().address(), sizeof(uintptr_t));
    codes_.back() -= reinterpret_cast<uintptr_t>(__executable_start);
    if (!frame.has_outer()) break;
  }
  auto known = stacks_.find(codes_);
  if (known == stacks_.end()) known = stacks_.emplace(codes_, name_stack()).first;
  const Stack& stack = known->second;
  if (stack.step == " > ") return;  // It was woken by its admission.
  if (stack.caller == 0) {
    ++background_.counts[&stack.step];
    return;
  }
  for (size_t depth = 0; depth < stack.caller; ++depth) task = task.outer();
  const auto begin = reinterpret_cast<uintptr_t>(task.handle().address());
  Trail& trail = trails_[begin];
  trail.frame_end = begin + task.bytes();
  trail.steps.push_back(&stack.step);
}

void Tracer::note_end(std::string_view kind, const Cost& cost, bool has_failed) {
  const auto in_frame = reinterpret_cast<uintptr_t>(&cost);
  auto trail = trails_.upper_bound(in_frame);
  if (trail == trails_.begin() || in_frame >= (--trail)->second.frame_end) return;
  const auto add_to = [&](Calls calls) {
    Table& table = tables_[{kind, calls}];
    for (const std::string* const step : trail->second.steps) ++table.counts[step];
    ++table.calls;
    table.examples.assign(1, trail->second.steps);
  };
  add_to(Calls::kAll);
  if (cost.round_trips >= kSlowFrom) add_to(Calls::kSlow);
  if (cost.round_trips >= kVerySlowFrom) add_to(Calls::kVerySlow);
  if (has_failed) add_to(Calls::kFailed);
  trails_.erase(trail);
}

void Tracer::clear() {
  tables_.clear();
  background_ = {};
}

void Tracer::merge(const Tracer& other) {
  for (const auto& [key, table] : other.tables_) tables_[key].merge(table);
  background_.merge(other.background_);
}

std::string Tracer::describe() const {
  std::string text;
  uint64_t updates = 0;
  for (const auto& [key, table] : tables_) {
    constexpr std::array kAdjectives = {"", "slow ", "very slow ", "failed "};
    const auto [kind, calls] = key;
    if (calls == Calls::kAll && kind != kBatches) updates += table.calls;
    const char* const adjective = kAdjectives.at(static_cast<size_t>(calls));
    text +=
        table.describe(fmt::format("Each of {} {}{}", table.calls, adjective, kind), table.calls);
  }
  return text + background_.describe("In the background, for each update", updates) + "\n";
}

void Tracer::Table::merge(const Table& other) {
  calls += other.calls;
  for (const auto& [step, count] : other.counts) counts[step] += count;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
}

std::string Tracer::Table::describe(std::string_view title, uint64_t divisor) const {
  const auto mean = [&](uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(std::max<uint64_t>(divisor, 1));
  };
  std::map<std::string_view, uint64_t> by_name;
  uint64_t total = 0;
  for (const auto& [step, count] : counts) {
    by_name[*step] += count;
    total += count;
  }
  std::vector<std::pair<uint64_t, std::string_view>> rows;
  for (const auto& [step, count] : by_name) rows.emplace_back(count, step);
  std::ranges::sort(rows, std::greater());
  rows.resize(std::min(rows.size(), kRows));
  std::string text = fmt::format("\n{}: {:.2f} round trips\n", title, mean(total));
  for (const auto& [count, step] : rows) text += fmt::format("{:8.2f}  {}\n", mean(count), step);
  for (const Steps& steps : std::span(examples).last(std::min(examples.size(), kExamples))) {
    text += "  such as:";
    for (auto step = steps.begin(); step != steps.end();) {
      const auto end =
          std::find_if(step, steps.end(), [&](auto* other) { return *other != **step; });
      text += fmt::format(" {}", (*step)->substr((*step)->rfind(':') + 1));
      if (end - step > 1) text += fmt::format("*{}", end - step);
      step = end;
    }
    text += "\n";
  }
  return text;
}

}  // namespace farlist::tunnel
