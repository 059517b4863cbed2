# Nodes that stopped together each counted on the other's vote

**Who found it.** It was a lead of a tester of the handling of machines.

**How it showed.** In the simulator, one of five machines has just died, and two more are told to stop. Each found that the council could do without it. Without both, all calls would fail.

**Cause.** A node weighed only its own vote.

**Fix.** It counts on no node that is leaving. Each says so before it looks, so of two at least one sees the other.

**Cost.** Both may wait where one could have ended, until the silent machine has lost its seats or is retired.

**Test.** `Seats.NodeThatIsLeaving*`.
