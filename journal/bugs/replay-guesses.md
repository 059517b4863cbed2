# `replay` left rows out or misread them, and exited with 0

**How it showed.** A tester of the clients found four ways. A note such as `"iceberg" order` took in all later rows. Rows above the header passed for titles. An unquoted `1,500` shifted a cancel to another key. A row that lacked a cell before a ninth column was stored shifted.

**Cause.** The reader passed over what it did not understand: a quote that never ends, any line above the header, and surplus cells that are empty.

**Fix.** No line that looks like a row is passed over, above the header or within a quoted cell, and an open quote is refused. A strict parser would not have been enough, since two ditto marks make a well-formed cell of many lines.
Rows of different widths are refused if, in the wider, a number or an empty cell follows the wanted ones.
Files whose rows all end in a surplus comma still pass, if one row shows that no split number explains it.

**Cost.** A file is refused if only some of its rows have a last column of numbers. If every row lacks an unwanted last column and has one split number, nothing can tell. Nor can it if every row lacks the same cell.

**Test.** `Trace.NoRowIsPassedOverOrShifted` and `Trace.RowsNeedNotBeAsWideAsTheHeader`.
