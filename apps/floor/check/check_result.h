#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <string>
#include <string_view>
#include <vector>

namespace farlist::floor {

// The ways in which an answer can be wrong.
enum class Violation : uint8_t {
  kLost,      // An acknowledged order was missing, or an acknowledged replace undone.
  kSkipped,   // A walk left out an order that was there throughout.
  kDisorder,  // A walk was not strictly ascending.
  kGarbage,   // An entry that nobody inserted, or a torn one.
  kGhost,     // An order was there after its cancel, or before its insert, or was cancelled twice.
  kWrongAnswer,  // An error that cannot be true.
  kCrash,        // A process died or hung although no fault was injected into it.
  kUnavailable,  // A list stayed out of reach at the end, so its contents are unchecked.
};
constexpr std::array<std::string_view, 8> kViolationNames = {
    "lost", "skipped", "disorder", "garbage", "ghost", "wrong_answer", "crash", "unavailable"};

// What a process wrote before it failed, or before it ended after seeing a wrong answer.
struct Testimony {
  std::string process;
  std::string words;
};

struct CheckResult {
  static constexpr size_t kMaxExamples = 20;

  // The first of a kind is always described, since it may be the cause of all the others.
  void report(Violation violation, std::string_view why) {
    const bool is_first = by_kind.at(static_cast<size_t>(violation))++ == 0;
    if (is_first || examples.size() < kMaxExamples) examples.emplace_back(why);
  }

  void keep_last_words(Testimony testimony) {
    if (testimony.words.empty() || last_words.size() >= kMaxExamples) return;
    last_words.push_back(std::move(testimony));
  }

  void merge(const CheckResult& other) {
    operations += other.operations;
    walks += other.walks;
    lists += other.lists;
    spot_checks += other.spot_checks;
    bool has_new_kind = false;
    for (size_t i = 0; i < by_kind.size(); ++i) {
      has_new_kind |= by_kind.at(i) == 0 && other.by_kind.at(i) != 0;
      by_kind.at(i) += other.by_kind.at(i);
    }
    for (const std::string& why : other.examples) {
      if (has_new_kind || examples.size() < kMaxExamples) examples.push_back(why);
    }
    for (const Testimony& testimony : other.last_words) keep_last_words(testimony);
  }

  uint64_t count(Violation violation) const { return by_kind.at(static_cast<size_t>(violation)); }
  uint64_t violations() const { return std::accumulate(by_kind.begin(), by_kind.end(), 0ULL); }

  uint64_t operations = 0;   // Checked against the full history.
  uint64_t walks = 0;        // Checked against the full history.
  uint64_t lists = 0;        // Lists whose final contents were checked.
  uint64_t spot_checks = 0;  // New orders that were looked for.
  std::array<uint64_t, kViolationNames.size()> by_kind{};
  std::vector<std::string> examples;
  std::vector<Testimony> last_words;
};

}  // namespace farlist::floor
