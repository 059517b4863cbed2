# `replay` stored the account 12,345 as 12

**Found by** a tester of the bindings.

**How it showed.** With an empty column after the account, the trace was taken, and the exit status was 0. The same went for a comma in an ignored number before the account, for a row that lacked the note before it, and for a pipe that ended within that note.

**Cause.** The search for shifted rows, and that for a cut-off end, knew only the required columns.

**Fix.** Both cover the optional column too. The search runs once with that column as a tail, as before, and once with it as a wanted one.

**Cost.** A row that ends with a number in an ignored column before the account is refused, since that number may be the account. So is an account below 1,000 before a note of three digits, if other notes are text, as a value was before.

**What is left.** If every row has the header's width and a split number, the file is also a sound one with numbers in its notes, and is read so.

**Test.** `Trace.NoAccountIsShifted`, and `Trace.ACommaInAnyNumberIsRefusedOrHarmless`, which tries twelve orders of the columns. Both failed before.
