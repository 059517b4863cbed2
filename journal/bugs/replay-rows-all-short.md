# `replay` stored shifted values if every row lacked the same cell

**How it showed.** A tester of the clients left `time` out of every row, under a header that ended with `account`. Each account was stored as a value. And under a header that ended with a comma, `1,500` was stored as 1.

**Cause.** A short row was judged only against wider ones, and a column without a name counted as one that may hold anything.

**Fix.** A file is refused unless some row reaches the last column that has a name. So is a number beyond that column, if a split number explains it.

**Cost.** A file whose rows all leave out a last column, comma and all, is refused. Programs that write CSV keep the comma.

**What no reader can tell.** Under `...,id,value,account`, every writer of CSV saves the value 1 of account 500 as `...,7,1,500`. Whoever means 1,500 and also leaves the account out writes the same bytes.
Likewise a row that lacks its time and has a surplus comma is, byte for byte, a sound row with an empty account. A reader must treat equal files alike, so it could refuse these only by refusing sound ones.
A row with a cell for each named column is therefore read as it stands, unless the other rows speak against that.

**Test.** `Trace.NoRowIsPassedOverOrShifted`, whose three new files were taken before.
