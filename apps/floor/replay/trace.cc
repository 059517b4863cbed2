#include "floor/replay/trace.h"

#include <algorithm>
#include <filesystem>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/decimal.h"
#include "list/catalogue.h"

namespace farlist::floor {
namespace {

constexpr std::string_view kHeader = "at_ns,gateway,list,op,price,time,id,value";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::array<std::string_view, 3> kOps = {"insert", "cancel", "replace"};
constexpr size_t kColumns = 8;

using Cells = absl::InlinedVector<std::string_view, kColumns>;

Cells split(std::string_view line) {
  Cells cells;
  for (size_t comma = line.find(','); comma != std::string_view::npos; comma = line.find(',')) {
    cells.push_back(line.substr(0, comma));
    line.remove_prefix(comma + 1);
  }
  cells.push_back(line);
  return cells;
}

template <typename T>
Answer<void> read_number(std::string_view column, std::string_view cell, T& into) {
  if (parse_decimal(cell, into)) return {};
  return failure("`{}` must be {} 64-bit decimal, not `{}`", column,
                 std::is_signed_v<T> ? "a signed" : "an unsigned", cell);
}

class Parser {
 public:
  explicit Parser(Trace& trace) : trace_(trace) {}

  Answer<void> add(std::string_view line) {
    const Cells cells = split(line);
    if (cells.size() != kColumns) return failure("has {} columns, not {}", cells.size(), kColumns);
    Row row;
    FARLIST_TRY(read_time(cells[0], row));
    FARLIST_TRY(read_number("gateway", cells[1], row.gateway));
    FARLIST_TRY(read_list(cells[2], row));
    const auto* const op = std::ranges::find(kOps, cells[3]);
    if (op == kOps.end()) {
      return failure("`op` must be insert, cancel or replace, not `{}`", cells[3]);
    }
    row.update = static_cast<Update>(op - kOps.begin());
    FARLIST_TRY(read_number("price", cells[4], row.key.price));
    FARLIST_TRY(read_number("time", cells[5], row.key.time));
    FARLIST_TRY(read_number("id", cells[6], row.key.id));
    if (row.update != Update::kCancel) FARLIST_TRY(read_number("value", cells[7], row.value));

    const std::tuple subject(row.list, row.key.price, row.key.time, row.key.id);
    uint32_t& latest = latest_rows_.try_emplace(subject, Row::kNone).first->second;
    row.after = std::exchange(latest, trace_.rows.size());
    trace_.rows.push_back(row);
    return {};
  }

 private:
  Answer<void> read_time(std::string_view cell, Row& row) {
    uint64_t at = 0;
    FARLIST_TRY(read_number("at_ns", cell, at));
    if (trace_.rows.empty()) first_at_ = at;
    latest_at_ = std::max(latest_at_, at);
    row.at = static_cast<Nanos>(std::min<uint64_t>(latest_at_ - first_at_, kNever));
    return {};
  }

  Answer<void> read_list(std::string_view name, Row& row) {
    if (!Name::parse(name)) {
      return failure("`list` must be 1 to 32 of A-Za-z0-9._-, not `{}`", name);
    }
    const auto [known, is_new] = lists_.try_emplace(std::string(name), lists_.size());
    if (is_new) trace_.lists.emplace_back(name);
    row.list = known->second;
    return {};
  }

  Trace& trace_;
  uint64_t first_at_ = 0;
  uint64_t latest_at_ = 0;
  absl::flat_hash_map<std::string, uint32_t> lists_;
  absl::flat_hash_map<std::tuple<uint32_t, int64_t, uint64_t, uint64_t>, uint32_t> latest_rows_;
};

bool read_line(std::istream& text, std::string& line) {
  if (!std::getline(text, line)) return false;
  if (line.ends_with('\r')) line.pop_back();
  return true;
}

}  // namespace

Answer<Trace> parse_trace(std::istream& text, const std::string& file_name) {
  std::string line;
  read_line(text, line);
  if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
  if (line != kHeader) return failure("{}, line 1: the header must be {}", file_name, kHeader);

  Trace trace = {.name = std::filesystem::path(file_name).filename()};
  Parser parser(trace);
  for (size_t number = 2; read_line(text, line); ++number) {
    if (line.empty()) continue;
    if (const Answer<void> added = parser.add(line); !added) {
      return failure("{}, line {}: {}", file_name, number, added.error());
    }
    if (text.eof() && trace.rows.back().update != Update::kCancel) trace.open_line = number;
  }
  if (text.bad()) return failure("cannot read all of {}", file_name);
  return trace;
}

}  // namespace farlist::floor
