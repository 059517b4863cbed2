# `replay` took a last row that was cut off within its value

**How it showed.** A trace that ends in `...,10`, where its writer meant `...,1000`, entered an order for 10. A tester of the clients noticed it by reading, after [the same in the shell](shell-cut-line.md).
A cut anywhere else in a row was already refused, since the row then lacks a column or its value.

**Cause.** The last row needs no newline, and without one a whole value cannot be told from a part.

**Fix.** From a pipe, such a trace is refused before anything is changed: there a missing newline is how a writer's death looks. A last cancel still passes, since its value is ignored.

A regular file is still taken, and `replay` names the line and the value. A trace is CSV, in which the last line break is optional (RFC 4180, section 2), and editors and
`"\n".join(rows)` write such files. To refuse them would turn away well-formed traces, and would still not show that a file is whole, since it may as well be cut between two rows.

**Cost.** `printf ... | farlist replay /dev/stdin` now needs the last `\n`.

**Test.** `test_a_last_value_without_a_newline_*`, in `tests/system/test_replay.py`.
