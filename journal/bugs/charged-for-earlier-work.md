# A call was charged for what its task had done before it

**How it showed.** A tester of the clients ran a shell with a deadline of 90 ms, whose reader stalled during a walk. Every such walk ended `unavailable`, on an idle and healthy cluster.
So did every insert of a task that had worked for longer than its deadline just before.

**Cause.** The clock is read once in a turn, and a call dated its deadline from that reading. The next reading forgives a gap only beyond its first 100 ms.

**Fix.** A call reads the clock as it begins, for its deadline and for its place in the queue (`Scheduler::exact_active_time`).

**Cost.** One more reading of the clock for each call that a task makes, and two if it has to queue.

**What remains.** A call that is open during a pause, or while another task works, is charged up to 100 ms of that. So with a shorter deadline it may end `unavailable` or `unknown`.
A client cannot tell so short a pause from a wait for its core, and a call must end by its deadline on a crowded machine too.

**Test.** `Deadline.D1_CallIsNotChargedForWhatItsTaskDidBefore`. All its calls failed without the fix.
