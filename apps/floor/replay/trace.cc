#include "floor/replay/trace.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/decimal.h"
#include "base/files.h"
#include "base/random.h"
#include "floor/replay/table.h"
#include "floor/replay/text.h"
#include "list/names/name.h"

namespace farlist::floor {
namespace {

enum Column : uint8_t { kAt, kGateway, kList, kOp, kPrice, kTime, kId, kValue, kAccount };
constexpr std::array<std::string_view, 9> kColumns = {
    "at_ns", "gateway", "list", "op", "price", "time", "id", "value", "account"};
constexpr std::array<std::string_view, 3> kOps = {"insert", "cancel", "replace"};
constexpr size_t kLongestQuote = 40;
constexpr size_t kRowsWrittenAtOnce = 4096;
constexpr size_t kBucketsOfKeys = 1 << 20;
constexpr size_t kLongestPipe = 1 << 30;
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
  return failure("`{}` must be {} {}-bit decimal, not `{}`{}", kColumns[column],
                 std::is_signed_v<T> ? "a signed" : "an unsigned", 8 * sizeof(T), quote(cell),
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

// Reads all but the row's time and list, which depend on the rows above.
Answer<Row> read_row(Cells cells, uint64_t& at) {
  Row row;
  const auto* const op = std::ranges::find(kOps, absl::AsciiStrToLower(std::string(cells[kOp])));
  if (op == kOps.end()) {
    return failure("`op` must be insert, cancel or replace, not `{}`", quote(cells[kOp]));
  }
  row.update = static_cast<Update>(op - kOps.begin());
  FARLIST_TRY(read_number(cells, kAt, at));
  FARLIST_TRY(read_number(cells, kGateway, row.gateway));
  const std::string_view name = cells[kList];
  if (!Name::parse(name)) {
    return failure("`list` must be {}, not `{}`", Name::kRule, quote(name));
  }
  FARLIST_TRY(read_number(cells, kPrice, row.key.price));
  FARLIST_TRY(read_number(cells, kTime, row.key.time));
  FARLIST_TRY(read_number(cells, kId, row.key.id));
  if (row.update != Update::kCancel) FARLIST_TRY(read_number(cells, kValue, row.value));
  if (row.update == Update::kInsert && !cells[kAccount].empty()) {
    FARLIST_TRY(read_number(cells, kAccount, row.account));
  }
  return row;
}

bool is_valid(Cells cells) {
  uint64_t at = 0;
  return read_row(cells, at).has_value();
}

bool counts(size_t column, Update update) {
  if (column == kAccount) return update == Update::kInsert;
  return column != kValue || update != Update::kCancel;
}

Answer<Descriptor> open_spool() {
  const std::string folder = environment("TMPDIR");
  return open_scratch_file(std::filesystem::path(folder.empty() ? "/tmp" : folder) / "trace");
}

class Parser {
 public:
  explicit Parser(Trace& trace) : trace_(trace) {}

  Answer<void> add(const TableRow& source) {
    uint64_t at = 0;
    Answer<Row> row = read_row(source.cells, at);
    FARLIST_TRY(row);
    if (trace_.rows == Row::kNone) return failure("a trace has at most {} rows", Row::kNone);
    if (const auto open = source.open_column; open && counts(*open, row->update)) {
      const std::string_view cell = source.cells[*open];
      trace_.open_end = cell.empty() ? fmt::format("line {}: has no {} and no newline", source.line,
                                                   kColumns[*open])
                                     : fmt::format("line {}: no newline follows the {} {}",
                                                   source.line, kColumns[*open], cell);
    }
    if (trace_.rows == 0) first_at_ = at;
    latest_at_ = std::max(latest_at_, at);
    trace_.length = row->at =
        static_cast<Nanos>(std::min<uint64_t>(latest_at_ - first_at_, kNever));

    const std::string name(source.cells[kList]);
    const auto [known, is_new] = lists_.try_emplace(name, lists_.size());
    if (is_new) trace_.lists.push_back(name);
    row->list = known->second;

    const Key& key = row->key;
    const uint64_t hash = mix(mix(mix(mix(row->list) + key.price) + key.time) + key.id);
    Latest& latest = latest_[hash % kBucketsOfKeys];
    row->after = latest.row;
    row->likely_value = latest.value;
    latest = {row->value, static_cast<uint32_t>(trace_.rows++)};
    unwritten_.push_back(*row);
    return unwritten_.size() < kRowsWrittenAtOnce ? Answer<void>() : flush();
  }

  Answer<void> flush() {
    const std::vector<Row> rows = std::exchange(unwritten_, {});
    const std::string_view bytes(reinterpret_cast<const char*>(rows.data()),
                                 rows.size() * sizeof(Row));
    return write_all(trace_.spool->get(), bytes, "a temporary file in $TMPDIR or /tmp");
  }

 private:
  // Of the keys that share a bucket. Their rows take turns as if they had one key.
  struct Latest {
    uint64_t value = 0;
    uint32_t row = Row::kNone;
  };

  Trace& trace_;
  uint64_t first_at_ = 0;
  uint64_t latest_at_ = 0;
  absl::flat_hash_map<std::string, uint32_t> lists_;
  std::vector<Latest> latest_{kBucketsOfKeys};
  std::vector<Row> unwritten_;
};

}  // namespace

Answer<std::vector<Row>> Trace::read(size_t first, size_t most) const {
  std::vector<Row> some(std::min(most, rows - first));
  const auto bytes = static_cast<ssize_t>(some.size() * sizeof(Row));
  if (pread(spool->get(), some.data(), bytes, static_cast<off_t>(first * sizeof(Row))) != bytes) {
    return system_failure("cannot read the temporary copy of {}", name);
  }
  return some;
}

Answer<Descriptor> spool_pipe(const std::string& path) {
  const Descriptor pipe(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!pipe) return system_failure("cannot read {}", path);
  Answer<Descriptor> spool = open_spool();
  FARLIST_TRY(spool);
  std::string buffer(kLongestLine, '\0');
  // The parser will refuse a line that is too long, and tell why.
  for (size_t copied = 0, line = 0; line <= kLongestLine;) {
    const ssize_t got = ::read(pipe.get(), buffer.data(), buffer.size());
    if (got < 0) return system_failure("cannot read {}", path);
    if (got == 0) break;
    copied += got;
    if (copied > kLongestPipe) {
      return failure("{} gives more than {} GiB; a longer trace must be in a file", path,
                     kLongestPipe >> 30);
    }
    const std::string_view bytes(buffer.data(), got);
    FARLIST_TRY(write_all(spool->get(), bytes, "a temporary file in $TMPDIR or /tmp"));
    const size_t end = bytes.find_last_of("\r\n");
    line = end == std::string_view::npos ? line + got : got - end - 1;
  }
  return spool;
}

Answer<Trace> parse_trace(std::istream& text, const std::string& file_name) {
  Answer<Descriptor> spool = open_spool();
  FARLIST_TRY(spool);
  Trace trace = {.name = std::filesystem::path(file_name).filename(),
                 .spool = std::make_shared<Descriptor>(std::move(*spool))};
  Parser parser(trace);
  const auto ignored = read_table(text, kColumns, kAccount, is_like_a_row, is_valid,
                                  [&](const TableRow& row) { return parser.add(row); });
  if (!ignored) return failure("{}, {}", file_name, ignored.error());
  FARLIST_TRY(parser.flush());
  for (const std::string& column : *ignored) trace.ignored_columns.push_back(quote(column));
  return trace;
}

}  // namespace farlist::floor
