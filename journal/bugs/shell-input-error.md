# The shell took an error in reading for the end of its input

**How it showed.** A tester of the clients noticed that the shell then exits with 0, as if it had carried out all its commands.

**Cause.** Its reader treated every failed `read` like one that gives nothing.

**Fix.** It answers the lines that it has, and then exits with 2 and the reason. That costs nothing.

**Test.** `test_a_shell_whose_input_cannot_be_read_fails` failed without the fix.
