#include "floor/replay/trace.h"

#include <algorithm>
#include <filesystem>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/decimal.h"
#include "floor/replay/table.h"
#include "list/name.h"

namespace farlist::floor {
namespace {

enum Column : uint8_t { kAt, kGateway, kList, kOp, kPrice, kTime, kId, kValue };
constexpr std::array<std::string_view, 8> kColumns = {"at_ns", "gateway", "list", "op",
                                                      "price", "time",    "id",   "value"};
constexpr std::array<std::string_view, 3> kOps = {"insert", "cancel", "replace"};
constexpr size_t kLongestQuote = 40;
// A spreadsheet keeps no more. It shows a longer number with zeros for the rest.
constexpr size_t kDigitsOfAFloat = 15;

using Cells = std::span<const std::string_view>;

std::string quote(std::string_view cell) {
  return absl::CHexEscape({cell.data(), std::min(cell.size(), kLongestQuote)});
}

// Takes off what a number format adds without changing the number: `+5`, `5.0` and `5,00` are 5.
// Three zeros might be thousands.
std::string_view unformatted(std::string_view cell) {
  if (cell.starts_with('+') && !cell.starts_with("+-")) cell.remove_prefix(1);
  const size_t point = cell.find_first_of(".,");
  if (point > kDigitsOfAFloat) return cell;
  const std::string_view fraction = cell.substr(point + 1);
  return fraction == "0" || fraction == "00" ? cell.substr(0, point) : cell;
}

template <typename T>
Answer<void> read_number(Cells cells, Column column, T& into) {
  const std::string_view cell = cells[column];
  if (parse_decimal(unformatted(cell), into)) return {};
  const bool is_formatted = cell.find_first_of(".,' Ee") != std::string_view::npos &&
                            cell.find_first_of("0123456789") != std::string_view::npos;
  return failure("`{}` must be {} 64-bit decimal, not `{}`{}", kColumns[column],
                 std::is_signed_v<T> ? "a signed" : "an unsigned", quote(cell),
                 is_formatted ? "; save it with all its digits, and no separator or fraction" : "");
}

// Every row has an op and five numbers or more. One that is damaged may have fewer.
bool is_like_a_row(std::span<const std::string> cells) {
  constexpr int kLeastNumbers = 3;
  const auto is_op = [](const std::string& cell) {
    return std::ranges::count(kOps, absl::AsciiStrToLower(cell)) != 0;
  };
  const auto is_number = [](const std::string& cell) {
    return !cell.empty() && cell.find_first_not_of("+-.,E0123456789") == std::string::npos;
  };
  return std::ranges::any_of(cells, is_op) &&
         std::ranges::count_if(cells, is_number) >= kLeastNumbers;
}

class Parser {
 public:
  explicit Parser(Trace& trace) : trace_(trace) {}

  Answer<void> add(const TableRow& source) {
    const Cells cells = source.cells;
    Row row;
    const auto* const op = std::ranges::find(kOps, absl::AsciiStrToLower(std::string(cells[kOp])));
    if (op == kOps.end()) {
      return failure("`op` must be insert, cancel or replace, not `{}`", quote(cells[kOp]));
    }
    row.update = static_cast<Update>(op - kOps.begin());
    FARLIST_TRY(read_time(cells, row));
    FARLIST_TRY(read_number(cells, kGateway, row.gateway));
    FARLIST_TRY(read_list(cells[kList], row));
    FARLIST_TRY(read_number(cells, kPrice, row.key.price));
    FARLIST_TRY(read_number(cells, kTime, row.key.time));
    FARLIST_TRY(read_number(cells, kId, row.key.id));
    const bool has_value = row.update != Update::kCancel;
    if (has_value) FARLIST_TRY(read_number(cells, kValue, row.value));
    if (const auto open = source.open_column; open && (has_value || open != kValue)) {
      trace_.open_end = fmt::format("line {}: no newline follows the {} {}", source.line,
                                    kColumns[*open], cells[*open]);
    }

    const std::tuple subject(row.list, row.key.price, row.key.time, row.key.id);
    uint32_t& latest = latest_rows_.try_emplace(subject, Row::kNone).first->second;
    row.after = std::exchange(latest, trace_.rows.size());
    trace_.rows.push_back(row);
    return {};
  }

 private:
  Answer<void> read_time(Cells cells, Row& row) {
    uint64_t at = 0;
    FARLIST_TRY(read_number(cells, kAt, at));
    if (trace_.rows.empty()) first_at_ = at;
    latest_at_ = std::max(latest_at_, at);
    row.at = static_cast<Nanos>(std::min<uint64_t>(latest_at_ - first_at_, kNever));
    return {};
  }

  Answer<void> read_list(std::string_view name, Row& row) {
    if (!Name::parse(name)) {
      return failure("`list` must be 1 to 32 of A-Za-z0-9._-, not `{}`", quote(name));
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

bool is_valid(Cells cells) {
  Trace scratch;
  return Parser(scratch).add({.cells = cells}).has_value();
}

}  // namespace

Answer<Trace> parse_trace(std::istream& text, const std::string& file_name) {
  std::string all;
  std::getline(text, all, '\0');
  if (text.good()) all += '\0';  // The table refuses that, and the rest need not be read.
  if (text.bad()) return failure("cannot read all of {}", file_name);
  Trace trace = {.name = std::filesystem::path(file_name).filename()};
  Parser parser(trace);
  const Answer<void> read = read_table(all, kColumns, is_like_a_row, is_valid,
                                       [&](const TableRow& row) { return parser.add(row); });
  if (!read) return failure("{}, {}", file_name, read.error());
  return trace;
}

}  // namespace farlist::floor
