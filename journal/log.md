# A log that never makes anybody wait

**The problem.** A cluster could lose a home and leave no line in any log. But the threads that know
such things are a client's own and a node's serving thread, and a write to a full pipe or a slow disk
would stall them just when a failover needs them.

**Options.** None was timed, since lines are rare. They differ in who can be made to wait.

- Call the user's sink directly, and use spdlog's asynchronous logger in the program. That protects the
  program only. A user's sink that writes a file would stall a client, and Python's would take the GIL in
  the middle of a call.
- Poll stderr, and drop the line unless it is writable, as the first lines about refused peers did. A
  regular file always polls as writable, however slow its disk is.
- **Chosen:** the library queues up to 1,024 lines for a thread of its own, which calls the sink. Further
  lines are dropped and counted. The thread starts at the first line, so a process that logs nothing
  never has it. spdlog formatted the lines in the program, until one call of fmt took its place.

The price is that a process which is killed loses the lines still in the queue.

**A wrong guess.** We took spdlog's own stderr sink to be harmless on that thread. With a full pipe the
node did go on serving, but it never exited: the blocked `fwrite` held the lock of `stderr`, which `exit`
takes too. The program's sink now calls `write`. `tests/system/test_log.py` keeps the case.
