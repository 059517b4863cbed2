# `replay` refused sound traces, and still misread a split number

**How it showed.** A tester of the calls tried [the fix for shifted rows](replay-guesses.md). It refused trailing commas, a cancel without its account, and a remark above the header that quotes a row. `1,500` with the note left out was stored as 1.

**Cause.** Rows were judged by their widths alone, whether or not the other reading made a valid row.

**Fix.** A split counts only if the row is valid with the two cells joined, and the header or the other rows speak for that: by their width, or by having text where it has a number. A missing cell counts only if the row would then end as another does. Remarks may stand above the header.

**Cost.** An insert that leaves out a last column of numbers, which others have, stays refused: it cannot be told from one that lacks its time. A split number passes if the row has the header's width and the next column holds no text, or other numbers too.

**Test.** `Trace.NoRowIsPassedOverOrShifted` and `Trace.RowsNeedNotBeAsWideAsTheHeader`.
