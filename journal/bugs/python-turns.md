# Python threads that shared a client waited for many deadlines

**How it showed.** A tester of the clients let eight threads share a client with a deadline of 0.5 s, and paused two of three nodes. Calls took up to 18 s. Without any fault, one busy thread made another miss 51 turns.

**Cause.** The threads waited for a plain mutex, which has no order and no limit. The deadline began only afterwards.

**Fix.** They get their turns in order (`python/turns.h`). A call that has waited a deadline for its turn raises `Unavailable`, having sent nothing. So a call takes about two deadlines at most.

**Cost.** More threads than one client can serve within a deadline now get errors, where they used to wait. So do calls that could be served, beside two threads whose calls each take a whole deadline.
On the last machine, beside two writers, a tester of the fix had 30 of 41 finds fail, where all had succeeded after up to four deadlines. Threads that shared a client
made 16,000 to 24,000 calls a second and not 47,000 to 60,000, on a host so noisy that one thread alone differed by half. A client for each thread avoids both.

**Test.** `test_a_call_does_not_wait_out_the_deadlines_*`, which failed before. No test checks the order, but the tester saw no thread miss more than two turns.
