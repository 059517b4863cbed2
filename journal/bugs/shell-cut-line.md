# The shell carried out a line that its writer's death had cut off

**How it showed.** A gateway that writes to a shell through a buffer died with a part of a line in the pipe. The shell entered an order for 10 in place
of 1000, and cancelled the order 4 in place of 42. Promise 3 says that an update happens wholly or not at all.

**Cause.** At the end of its input the shell took whatever had come since the last newline for a line.

**Fix.** Such a line is answered with `invalid` if it would change anything. A last `find` or `walk` may still lack its newline.

**Cost.** `printf 'insert ...' | farlist shell` now needs the `\n`.

**Test.** `test_an_update_whose_writer_died_*`, in `tests/system/test_shell.py`.
