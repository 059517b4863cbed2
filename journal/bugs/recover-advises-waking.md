# `recover` advised waking a machine that had rebooted

**Found by** a tester of `recover`.

**How it showed.** A refusal named the machine as silent, and said to wake it unless it was gone for good. It was up, and its new node was waiting for the directory.

**Cause.** The advice knew only those two cases. Such a node has no cluster yet and answers nobody, so `recover` cannot tell it from a silent one.

**Fix.** Each of the three refusals says what to do after a reboot. Only the words have changed.

**Test.** `test_a_fallback_is_not_taken_for_current_*` checks one of them.
