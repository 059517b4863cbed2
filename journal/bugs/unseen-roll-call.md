# `recover` took a fallback for current if no node had seen its roll call

**Found by** reading, as the rest of [an earlier bug](alone-after-an-answered-roll-call.md).

**How it showed.** B was paused while the witness was cut off from etcd, and A served alone. Then A and etcd were lost. `recover` let B's copies serve, without the half-done changes that A may have shown.

**Cause.** `recover` learned of a roll call only from nodes that had read etcd during it.

**Fix.** A home goes on alone only by a write that reaches the marks of a majority of the council. Each chronicler notes its own mark before it reads the nodes' records, and reports it. If a seat has a mark
that nobody has followed, and the other seats are no majority, every node counts as called. The void marks and the rebuilt records keep that verdict for a later run.
A record that has had five puts between two readings counts as a call too.

By itself that would refuse whenever etcd is lost just after a write. So a seat's mark also passes if that seat had it within 1.2 s of its own last reading, since the rest of a roll call takes 1.6 s.
Only the seat's own clock counts, so B may have been frozen with its clock. This does assume that the witness's clock runs, as fencing does (P70).

**Cost.** With one of two machines silent, `recover` also refuses if the witness or the survivor has missed harmless writes. `--give-up-data` and `accept --last-copy` are then the way on.

**Tests.** `test_a_fallback_is_not_taken_for_current_though_no_node_saw_its_roll_call`, which failed before with an empty etcd and with a backup. `test_a_survivor_that_has_followed_etcd_*` is its control.
