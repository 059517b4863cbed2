# A debug build stopped if a task was destroyed just before its client

**How it showed.** A tester began a `Task`, and let it go out of scope with its client. Local variables end in that order, and `task.h` allows it. A build with debug checks stopped with "farlist bug".

**Cause.** A frame that waits for replies, or for a group of tasks, must not be destroyed while its client goes on. The check of that knew only the other order, in which the client has gone first.

**Fix.** Outside a turn, such a frame now only forbids further turns, and the check fails if the client is polled again. Within a turn it fails at once, as before.
The frame must not look at a client that has gone, so this check ends once any client of the process has been destroyed. It used to end for that thread alone.

**Cost.** None in a release build, which has neither check.

**Test.** `ClientTest.TasksThatHaveBegunMayBeDestroyedJustBeforeTheirClient` stops without the fix, in a build with debug checks such as `asan`.
