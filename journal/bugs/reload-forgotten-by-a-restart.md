# A restart made a durable node forget that it was reloaded

**How it showed.** Three durable machines with vmclocks went back together by half a second, disks and all. They waited, rightly. Then their nodes were restarted. Each took the
generation that it found as vouched for, they confirmed each other's old logs, and 8 of 8 answers were stale, in 2 runs of 4. In the others the logged beat (L9) caught them.

**Cause.** The vouched generation was only in the process's memory.

**Fix.** It is in the log too, with the boot (W14 of `membership/vouching.h`). A node that resumes as reloaded shows nobody its ledger, and pleads while it is in doubt.

**What is left.** A machine that loses power after the load, and before its node's next look half a second later, is like one whose disk alone was put back.
An heir without lists on disk still takes over the votes of a reloaded process, though it has no memory to answer from.

**Cost.** One group when the generation changes.

**Test.** `test_a_restart_is_no_word_for_machines_*`.
