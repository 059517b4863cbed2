# A woken machine served nothing after the last one's power loss

**Found by** a tester of the operator's tools.

**How it showed.** Of two machines beside a witness, A was paused, and B served reads alone. B lost power, A woke, and B started its node again. Every home stayed out of reach until somebody ran `retire`, though A had every list. Three machines, one of them drained, did the same.

**Cause.** A fallback is recalled only once the lone copy's process has ended (R14), and a reboot leaves no proof of that. The heir waited for the homes to move, and they for that end. It retired its last process only [if its vote was missed](most-machines-reboot.md), and A and the witness were a majority.

**Fix.** A rebooted heir also retires its last process if a home is alone on that, beside a fallback. All checks of a plain `retire` apply, so it waits while any home has no current copy elsewhere that answers, as while A sleeps.

**Cost.** The homes come back about 15 s after the node has started, for the roll call and the fence. While the dead machine stays off, they still wait for `retire`, as docs/recovery.md now says. `status` counts no fallbacks among a node's homes. That is open, and `test_status_counts_the_copies_that_a_woken_*` is expected to fail.

**Test.** `test_a_woken_machine_serves_again_after_the_last_one_has_rebooted`, with a witness and with a drained machine.
