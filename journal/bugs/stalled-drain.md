# A stalled `drain` called a node empty that held homes

**Who found it.** It was a lead of a tester of the machines' life cycle.

**How it showed.** `drain` saw an empty node and was paused. The drain was undone, the node took homes, and another drain began. The first then said that the node may be stopped.

**Cause.** It read the homes and then the flag, and took a flag that was set for one that had been set all along.

**Fix.** It reads the node's record, raises the barrier, reads the homes, and requires that the record still has the same revision.

**Cost.** One more write and three more reads at the end of a drain.

**Test.** `test_a_stalled_drain_*`.
