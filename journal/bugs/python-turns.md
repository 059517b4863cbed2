# Python threads that shared a client waited for many deadlines

**How it showed.** A tester of the clients let eight threads share a client with a deadline of 0.5 s, and paused two of three nodes. Calls took up to 18 s. Without any fault, one busy thread made another miss 51 turns.

**Cause.** The threads waited for a plain mutex, which has no order and no limit. The deadline began only afterwards.

**Fix.** They get their turns in order (`python/turns.h`). A call that has waited a deadline for its turn raises `Unavailable`, having sent nothing. So a call takes about two deadlines at most.

**Cost.** More threads than one client can serve within a deadline now get errors, where they used to wait.

**Test.** `test_a_call_does_not_wait_out_the_deadlines_*`, whose 24 calls took 12 s before and take 1 s now. No test checks the order.
