# The shell printed a walk with gaps and torn entries

**How it showed.** The shell's output was a pipe that does not block, as when an event loop shares it, and the reader was a little slow. Four of five walks of
20,000 entries were wrong. One had 4,860 of them, and an entry whose value was cut short.

**Cause.** The shell printed through stdio, and looked only at the last flush. When a write fails, stdio drops its buffer and goes on with the next.

**Fix.** The shell writes to its descriptor itself, a batch at a time. It waits while the file is full. After any other error it writes nothing more and exits with 2, so what it
has written is a beginning of the right answer. The other commands print little, and still use stdio. They too now exit with 2, and not 0, if any write has failed.

**Cost.** The text of one batch is held in memory. Speed was not measured.

**Tests.** `test_a_walk_is_printed_whole_*` and `test_a_command_whose_output_is_lost_fails`, in `tests/system/test_shell.py`.
