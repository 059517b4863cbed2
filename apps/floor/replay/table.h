// A CSV file as spreadsheets and people save it: with commas, semicolons, tabs or bars, with quotes
// and blanks around its cells, and with titles above its header and empty rows anywhere.
#pragma once

#include <functional>
#include <istream>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/answer.h"

namespace farlist::floor {

struct TableRow {
  size_t line = 0;
  std::span<const std::string_view> cells;  // Those of the wanted columns, in their order.
  // The wanted column, if any, in or before whose cell the text ends without a newline. It may be
  // cut off.
  std::optional<size_t> open_column;
};

// It is given all the cells of a line, whose columns are not known.
using RowTest = bool (*)(std::span<const std::string> cells);
// It is given the cells of the wanted columns.
using CellsTest = bool (*)(std::span<const std::string_view> cells);

// The header is the first row that has the first `required` of the `columns`, in any order and
// letter case. Where a later one is missing, its cell is empty. Gives the names of the other
// columns, which are ignored. An error, the visitor's too, begins with its line.
//
// No line for which `is_like_a_row` holds is passed over: above the header, or within the quotes of
// an earlier line, it is an error. So is a row that seems shifted, and `is_valid` either way.
// Some errors show only after the last visit.
Answer<std::vector<std::string>> read_table(
    std::istream& text, std::span<const std::string_view> columns, size_t required,
    RowTest is_like_a_row, CellsTest is_valid,
    const std::function<Answer<void>(const TableRow&)>& visit);

}  // namespace farlist::floor
