# `replay` refused numbered traces that were put end to end

**How it showed.** A tester of the clients joined two files whose headers began with `#,`, and two whose rows began like `#1,`.

**Cause.** [The rule](replay-one-odd-row.md) that all rows or none begin with `#` took a repeated header for a row.

**Fix.** Only rows count. If just some of them begin with `#`, the trace is still refused, since those may have been commented out.

**Cost.** None.

**Test.** `test_numbered_traces_can_be_put_end_to_end`.
