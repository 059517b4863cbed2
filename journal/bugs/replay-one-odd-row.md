# `replay` stored a single row of the wrong width shifted

**How it showed.** A tester of the clients wrote five traces, each with one row that was wider or narrower than the header and all others. A row that was commented out also ran, if its first column was not a wanted one.

**Cause.** A row was doubted only if another ended in exactly the same kinds of cells, one cell apart.

**Fix.** A short row is refused, unless the whole rows show that its last wanted cell cannot belong to the next column. A row that is wider than the header and than another is refused if anything follows its wanted cells.
A whole row may begin with `#` only if all do, and without a blank after it.

**Cost.** A file is refused if only some of its rows with notes end in a surplus comma. To refuse every odd width would be simpler, but [was tried](replay-refuses-sound-traces.md), and refused typed files with a note here and there.

**Test.** Six new files in `Trace.NoRowIsPassedOverOrShifted`.
