# A dead node could not be retired once its witnesses had been restarted

**How it showed.** A tester killed one of four machines, and later restarted two others in order. `retire` then said for good that only one of the three witnesses answered.

**Cause.** Only a node itself changes its witnesses, so a dead one keeps ledgers that no longer exist. Those cannot count towards the fence: the record does not say whether they
are truly gone, or were only retired or superseded and still vote on an island.

**Fix.** If the fence fails and no home needs the node, `retire` takes an heir's steps (R11): it drains the node, looks at the homes again, and records the end unless the node has objected.

**Cost.** Such a node may go on answering, as a superseded one may. It holds no copy that a client would pair with another.

**Test.** `test_retire_gives_up_an_unneeded_node_*`. The tester's script showed the refusal before the fix.
