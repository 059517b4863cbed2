#include "floor/replay/table.h"

#include <csv.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <fmt/format.h>

#include "floor/replay/text.h"

namespace farlist::floor {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
constexpr size_t kLastLineOfAHeader = 1000;

// The rows that are not empty, one after the other, as libcsv splits them.
class Records {
 public:
  // They go on in `more`, if that is given.
  Records(std::string_view text, char separator, TextPieces* more = nullptr)
      : rest_(text), more_(more) {
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_delim(&parser_, separator);
  }
  Records(const Records&) = delete;
  Records& operator=(const Records&) = delete;
  ~Records() { csv_free(&parser_); }

  bool next() {
    while (has_text()) {
      read_record();
      if (!outcome) return false;
      if (!std::ranges::all_of(cells, &std::string::empty)) return true;
    }
    return false;
  }

  std::vector<std::string> cells;
  size_t line = 0;  // Where the row begins.
  bool has_newline = false;
  bool has_open_quote = false;     // It has taken in the rest of the text, or too much.
  std::vector<std::string> lines;  // As the text has them.
  Answer<void> outcome;            // Once there is no next row.

 private:
  bool has_text() {
    if (!rest_.empty() || more_ == nullptr || !outcome) return !rest_.empty();
    Answer<std::string> piece = more_->next();
    if (!piece) outcome = failure("line {}: {}", lines_read_ + 1, piece.error());
    rest_ = piece_ = std::move(piece).value_or("");
    return !rest_.empty();
  }

  void read_record() {
    cells.clear();
    lines.clear();
    line = lines_read_ + 1;
    has_newline = false;
    // A quoted cell may have several lines.
    for (size_t bytes = 0; !has_newline && bytes <= kLongestLine && has_text();
         bytes += lines.back().size()) {
      const size_t end = std::min(rest_.find_first_of("\r\n"), rest_.size() - 1);
      const size_t size = end + (rest_.substr(end, 2) == "\r\n" ? 2 : 1);
      csv_parse(&parser_, rest_.data(), size, add_cell, end_row, this);
      lines.emplace_back(rest_.substr(0, size));
      rest_.remove_prefix(size);
      ++lines_read_;
    }
    has_open_quote = !has_newline && lines.back().find_first_of("\r\n") != std::string_view::npos;
    if (!has_newline) csv_fini(&parser_, add_cell, nullptr, this);
  }

  static void add_cell(void* bytes, size_t size, void* self) {
    std::string& cell = static_cast<Records*>(self)->cells.emplace_back();
    if (size != 0) cell.assign(static_cast<const char*>(bytes), size);
    absl::StrReplaceAll({{"\u00a0", " "}, {"\u2212", "-"}}, &cell);
    absl::StripAsciiWhitespace(&cell);
  }
  static void end_row(int /*terminator*/, void* self) {
    static_cast<Records*>(self)->has_newline = true;
  }

  csv_parser parser_{};
  std::string_view rest_;
  TextPieces* more_;
  std::string piece_;
  size_t lines_read_ = 0;
};

struct Header {
  char separator = ',';
  size_t line = 1;
  std::vector<std::string> names;  // As `plain_names` gives them.
  std::vector<std::string_view> missing;
};

std::vector<std::string> plain_names(std::vector<std::string> cells) {
  for (std::string& cell : cells) {
    cell = absl::StrReplaceAll(absl::AsciiStrToLower(cell), {{" ", "_"}, {"-", "_"}, {"\n", "_"}});
  }
  return cells;
}

// The row that lacks the fewest of the columns, by any separator.
Header find_header(std::string_view text, std::span<const std::string_view> columns) {
  Header best{.missing = {columns.begin(), columns.end()}};
  for (const char separator : kSeparators) {
    Records records(text, separator);
    while (!best.missing.empty() && records.next() && records.line <= kLastLineOfAHeader) {
      Header header{separator, records.line, plain_names(records.cells)};
      for (const std::string_view column : columns) {
        if (std::ranges::count(header.names, column) == 0) header.missing.push_back(column);
      }
      if (header.missing.size() < best.missing.size()) best = std::move(header);
    }
  }
  return best;
}

// One that the header lacks has the place after its last.
Answer<std::vector<size_t>> places_of(const Header& header,
                                      std::span<const std::string_view> columns) {
  if (!header.missing.empty()) {
    return failure("line {}: the header lacks `{}`", header.line,
                   fmt::join(header.missing, "`, `"));
  }
  std::vector<size_t> places;
  for (const std::string_view column : columns) {
    if (std::ranges::count(header.names, column) > 1) {
      return failure("line {}: the header has `{}` twice", header.line, column);
    }
    places.push_back(std::ranges::find(header.names, column) - header.names.begin());
  }
  return places;
}

// One without a name counts only if it has something.
std::vector<std::string> ignored_columns(const Header& header, std::span<const size_t> places,
                                         const std::vector<bool>& is_filled) {
  std::vector<std::string> ignored;
  for (size_t i = 0; i < header.names.size(); ++i) {
    const std::string& name = header.names[i];
    if (std::ranges::count(places, i) != 0 || (name.empty() && !is_filled[i])) continue;
    ignored.push_back(name.empty() ? fmt::format("number {}", i + 1) : name);
  }
  return ignored;
}

// A row that counts may begin with a hash too, in a column of its own, but fills more cells.
bool is_remark(const std::vector<std::string>& cells, size_t columns) {
  const size_t filled = cells.size() - std::ranges::count(cells, "");
  return cells.front().starts_with('#') && filled <= columns / 2;
}

bool hides_a_row(std::string_view line, RowTest is_like_a_row) {
  std::string unquoted(line);
  std::erase(unquoted, '"');
  return std::ranges::any_of(kSeparators, [&](char separator) {
    Records alone(unquoted, separator);
    return alone.next() && is_like_a_row(alone.cells);
  });
}

Answer<void> check_quotes(const Records& record, RowTest is_like_a_row) {
  constexpr std::string_view kRemedy = "put the whole cell in quotes, and double those within it";
  if (record.has_open_quote) {
    return failure("line {}: a quoted cell never ends; {}", record.line, kRemedy);
  }
  for (size_t i = 1; i < record.lines.size(); ++i) {
    if (hides_a_row(record.lines[i], is_like_a_row)) {
      return failure("line {}: a quoted cell takes in the row on line {}; {}", record.line,
                     record.line + i, kRemedy);
    }
  }
  return {};
}

// Finds a row that has a second reading, in which a cell is missing or two cells are one number,
// such as 1,500. Most rows with a surplus cell could be read so. It counts only if the header or
// the other rows speak for it, by their tails: the kinds of the cells after the wanted ones.
//
// The wanted cells are the first `needed`. An optional column may be a tail as well as have one, so
// each that follows the required ones has its own Shifts. Every row has the `required` cells.
class Shifts {
 public:
  Shifts(const Header& header, std::span<const size_t> places, size_t required, size_t needed,
         CellsTest is_valid)
      : header_(header),
        places_(places),
        required_(required),
        needed_(needed),
        named_(header.names.size()),
        is_valid_(is_valid) {
    while (header.names[named_ - 1].empty()) --named_;
  }

  void add(const Records& row) {
    const size_t width = row.cells.size();
    if (width < needed_) {
      const bool may_have_it = width > required_ && kind_of(row.cells.back()) == kNumber;
      if (may_have_it && !without_optional_) without_optional_ = {width, row.line};
      return;
    }
    std::string tail;
    for (const std::string& cell : std::span(row.cells).subspan(needed_)) tail += kind_of(cell);
    if (width < named_) {
      const char last_kind = kind_of(row.cells[needed_ - 1]);
      if (needed_ == required_ || last_kind != kEmpty) {
        short_rows_.try_emplace(last_kind, Width{width, row.line});
      }
    } else if (!tail.empty()) {
      kinds_of_next_column_.insert(tail.front());
    }
    least_width_ = std::min(least_width_, width);
    if (width > widest_.columns && tail.find_first_not_of(kEmpty) != std::string::npos)
      widest_ = {width, row.line};
    Rows& alike = by_tail_.try_emplace(tail, Rows{.first_line = row.line}).first->second;
    const bool may_be_split = header_.separator == ',' && !tail.empty() && tail.front() != kText;
    alike.all_have_thousands =
        alike.all_have_thousands && may_be_split && can_join(row.cells, are_thousands);
    if (may_be_split && alike.split_line == 0 && can_join(row.cells, are_numbers)) {
      alike.split_line = row.line;
    }
  }

  Answer<void> check() const {
    if (without_optional_) return refusal(*without_optional_, named_);
    // A short row is taken to lack just its last columns only if the whole rows show that its last
    // wanted cell cannot be the next column's.
    for (const auto& [last_kind, row] : short_rows_) {
      if (kinds_of_next_column_.empty() || kinds_of_next_column_.contains(last_kind))
        return refusal(row, named_);
    }
    // In a row that is wider than the header and than others, whatever follows the wanted cells may
    // have been pushed out of them.
    if (widest_.columns > std::max(least_width_, header_.names.size()))
      return refusal(widest_, header_.names.size());
    const bool has_notes = std::ranges::any_of(
        by_tail_, [](const auto& rows) { return rows.first.starts_with(kText); });
    for (const auto& [tail, rows] : by_tail_) {
      if (rows.split_line == 0) continue;
      const size_t width = needed_ + tail.size();
      // The loop above has dealt with a number that lies within the header.
      const bool others_are_narrower = by_tail_.contains(tail.substr(1)) &&
                                       (tail.front() == kEmpty || width > header_.names.size());
      if (others_are_narrower || (rows.all_have_thousands && width != header_.names.size())) {
        return failure(
            "line {}: has {} columns, not {}, so a number may be split; save numbers without "
            "separators, and every row with the header's columns",
            rows.split_line, width, others_are_narrower ? width - 1 : header_.names.size());
      }
      if (rows.all_have_thousands && has_notes && tail.front() == kNumber) {
        return failure(
            "line {}: has a number in column {}, where others have text, so a number may be "
            "split; save numbers without separators, or leave that column out",
            rows.split_line, needed_ + 1);
      }
      if (const size_t stray = tail.find(kNumber, named_ - needed_); stray != std::string::npos) {
        return failure(
            "line {}: has a number in column {}, which has no name, so a number may be split; save "
            "numbers without separators, or name that column",
            rows.split_line, needed_ + stray + 1);
      }
    }
    return {};
  }

 private:
  static constexpr char kEmpty = 'e';
  static constexpr char kNumber = 'n';
  static constexpr char kText = 't';

  struct Rows {
    size_t first_line = 0;
    size_t split_line = 0;  // The first that is valid with two cells joined.
    bool all_have_thousands = true;
  };

  struct Width {
    size_t columns = 0;
    size_t line = 0;
  };

  static tl::unexpected<std::string> refusal(Width row, size_t due) {
    return failure(
        "line {}: has {} columns, not {}, so a cell may be missing or a number split; give every "
        "row the header's columns",
        row.line, row.columns, due);
  }
  static char kind_of(std::string_view cell) {
    if (cell.empty()) return kEmpty;
    return cell.find_first_not_of("+-.0123456789") == std::string_view::npos ? kNumber : kText;
  }
  static bool are_numbers(std::string_view left, std::string_view right) {
    return kind_of(left) == kNumber && kind_of(right) == kNumber;
  }
  static bool are_thousands(std::string_view left, std::string_view right) {
    if (left.starts_with('-') || left.starts_with('+')) left.remove_prefix(1);
    return are_numbers(left, right) && left.size() <= 3 && !left.starts_with('0') &&
           right.substr(0, right.find('.')).size() == 3;
  }

  // Whether the row is valid without the second half of some number.
  bool can_join(const std::vector<std::string>& cells,
                bool (*are_halves)(std::string_view, std::string_view)) const {
    std::vector<std::string_view> wanted;
    for (size_t left = 0; left < needed_; ++left) {
      if (!are_halves(cells[left], cells[left + 1])) continue;
      wanted.clear();
      for (const size_t place : places_) {
        const size_t from = place > left ? place + 1 : place;
        wanted.push_back(place < needed_ ? std::string_view(cells[from]) : std::string_view());
      }
      if (is_valid_(wanted)) return true;
    }
    return false;
  }

  const Header& header_;
  std::span<const size_t> places_;
  size_t required_;
  size_t needed_;
  size_t named_;  // The columns that have names are among the first so many.
  CellsTest is_valid_;
  std::map<std::string, Rows> by_tail_;
  std::map<char, Width> short_rows_;     // The first for each kind of the last wanted cell.
  std::set<char> kinds_of_next_column_;  // In the rows that are not short.
  Width widest_;  // Of the rows that have something after their wanted cells.
  // The first row that ends before the optional column, with a number that may belong there.
  std::optional<Width> without_optional_;
  size_t least_width_ = SIZE_MAX;
};

}  // namespace

Answer<std::vector<std::string>> read_table(
    std::istream& text, std::span<const std::string_view> all_columns, size_t required,
    RowTest is_like_a_row, CellsTest is_valid,
    const std::function<Answer<void>(const TableRow&)>& visit) {
  const std::span<const std::string_view> columns = all_columns.first(required);
  TextPieces pieces(text);
  const Answer<std::string> beginning = pieces.next();
  if (!beginning) return failure("line 1: {}", beginning.error());
  const std::string& clean = *beginning;
  const Header header = find_header(clean, columns);
  const Answer<std::vector<size_t>> all_places = places_of(header, all_columns);
  if (header.names.empty()) {  // A title's quote may have taken it in.
    for (Records records(clean, header.separator); records.next();) {
      if (find_header(absl::StrReplaceAll(records.cells.back(), {{"\"", ""}}), columns)
              .missing.empty()) {
        FARLIST_TRY(check_quotes(records, is_like_a_row));
      }
      if (records.line > kLastLineOfAHeader) break;
    }
  }
  if (!header.missing.empty() &&
      header.names.empty()) {  // A line that is no text may be the cause.
    const Answer<std::string> more = pieces.next();
    if (!more) return failure("line {}: {}", std::ranges::count(clean, '\n') + 1, more.error());
  }
  FARLIST_TRY(all_places);
  const std::span<const size_t> places = std::span(*all_places).first(required);
  const size_t needed = std::ranges::max(places) + 1;

  std::vector<std::string_view> wanted(all_columns.size());
  std::vector<Shifts> shifts;
  size_t last_wanted = 0;  // Of the columns, the one that stands last in the header.
  for (size_t i = 0; i < all_columns.size(); ++i) {
    const size_t place = (*all_places)[i];
    if (place + 1 < needed || place >= header.names.size()) continue;
    shifts.emplace_back(header, *all_places, needed, place + 1, is_valid);
    if (shifts.size() == 1 || place > (*all_places)[last_wanted]) last_wanted = i;
  }
  // In a column that is not wanted, a row may begin with something like #12.
  const std::string_view remark_sign = std::ranges::min(places) == 0 ? "#" : "# ";
  size_t line_with_hash = 0;
  bool hash_may_be_a_remark = false;
  std::vector<bool> is_filled(header.names.size());
  Records records(clean, header.separator, &pieces);
  while (records.next()) {
    FARLIST_TRY(check_quotes(records, is_like_a_row));
    if (records.line < header.line && !records.cells.front().starts_with(remark_sign) &&
        hides_a_row(records.lines.front(), is_like_a_row)) {
      return failure("line {}: a row stands above the header, which is on line {}", records.line,
                     header.line);
    }
    const std::vector<std::string>& cells = records.cells;
    if (records.line <= header.line || is_remark(cells, columns.size())) continue;
    const auto surplus = std::span(cells).subspan(std::min(cells.size(), header.names.size()));
    if (cells.size() < needed || !std::ranges::all_of(surplus, &std::string::empty)) {
      return failure("line {}: has {} columns, not {}", records.line, cells.size(),
                     header.names.size());
    }
    TableRow row{.line = records.line, .cells = wanted};
    for (size_t i = 0; i < all_columns.size(); ++i) {
      const size_t place = (*all_places)[i];
      const bool is_there = place < std::min(cells.size(), header.names.size());
      wanted[i] = is_there ? std::string_view(cells[place]) : std::string_view();
      if (is_there && !records.has_newline && place + 1 == cells.size()) row.open_column = i;
    }
    if (!records.has_newline && !row.open_column && cells.size() <= (*all_places)[last_wanted]) {
      row.open_column = last_wanted;
    }
    if (const Answer<void> taken = visit(row)) {
      for (Shifts& one : shifts) one.add(records);
      for (size_t i = 0; i < std::min(cells.size(), is_filled.size()); ++i) {
        if (!cells[i].empty()) is_filled[i] = true;
      }
      const bool has_hash = cells.front().starts_with('#');
      if (has_hash && line_with_hash == 0) line_with_hash = records.line;
      hash_may_be_a_remark |= !has_hash || cells.front().starts_with("# ");
    } else if (plain_names(cells) != header.names) {
      return failure("line {}: {}", records.line, taken.error());
    }
  }
  FARLIST_TRY(records.outcome);
  if (line_with_hash != 0 && hash_may_be_a_remark) {
    return failure(
        "line {}: begins with `#`, and may be a row or a remark; remove the line or the sign",
        line_with_hash);
  }
  for (const Shifts& one : shifts) FARLIST_TRY(one.check());
  return ignored_columns(header, *all_places, is_filled);
}

}  // namespace farlist::floor
