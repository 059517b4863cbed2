# The converter from LOBSTER guessed at doubtful messages

**How it showed.** A tester of the tools read that any direction but 1 became a sell, and that an id which was submitted again left its first order in the list for good.

**Cause.** Only the form of a line was checked. An unknown type was passed over too, and a negative size enlarged an order. The rows before a bad line were printed, so `replay` behind a pipe carried them out.

**Fix.** Each of those is refused with its line and cause, and nothing is printed until the whole file has been read.

**Cost.** A temporary file of the trace's size.

**Test.** `test_a_doubtful_lobster_message_*`, which failed before.
