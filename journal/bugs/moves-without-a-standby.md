# Balancing left homes unable to fail over without etcd

**How it showed.** [The check against the promises](../promise-checks.md) found it. A node had come back, `status` showed every standby, and etcd lost its majority. A second later
a node was killed, and some calls were `unavailable` for 11 s, until etcd was back. No answer was wrong.

**Causes.** The first was in the janitor's log of a run that repeated the case. The author of the fix found the others by reading.

1. A move brings the home's next standby along, but only if a third machine has room beyond its margin. After a return the other machines have none, since the homes' standbys took it all. So
   almost every move cost a standby, until the balancer's next run had freed the old copy. That was up to eight homes at a time, for as long as the balancing lasted.
2. A janitor made a home stay, or failed it over for a move, without knowing whether the directory still answered. An outage that began *between* two moves therefore caught the next one.
3. A move within a machine sealed its home, and renewed it without a standby.
4. A node got standbys 0.8 s after its start, and clients read its record within 3 s. In between, `status` showed standbys that some clients could not reach without the directory.

**Fix** (rules B15 and B16).

1. The next standby may come from the margin of the node that the copy leaves, or failing that from any margin. A move that only evens out the load waits if it finds none.
2. The visit that read the next standby's node has moved, from just after the home gives up its standby to just before.
3. The copy moves to the home's standby, and from there to its new place. Only a home without a standby is still sealed, or one whose move cannot wait.
4. Clients read the records every 0.75 to 1.25 s, and a new process gets standbys after 1.5 s. Balancing begins after 5 s, and so not at the very moment when `status` lets an operator go on to the next machine.

**Cost.** After a node's start, homes that have no other place for a standby wait about a second longer for it, and the load is evened out four seconds later. With up to 20 nodes clients list the nodes' records
up to twice as often. A move within a machine copies its home twice. A home that gives up its standby for none costs one more visit to the directory. A node's margin may be short of a few regions for one run of the balancer.

**Tests.** `Machines/Balancing.*` and `BeforeAMove.*` in `tests/sim/move_test.cc`. `Standby.B11_HomeThatStaysIsNotShownAsProtected` cut its janitor off from the directory before the renewal, which now never begins. It
makes the cut as the copies stay, and expects the same. `Routes.R18_ClientVisits*` bounds the cost that has doubled: it allowed 72 visits for a mean of 60, and now 128 for 120.

The check's scenario passed once with its seed afterwards. So did 14 rounds of only a return, the loss of the majority and a death, where one of eight had failed before. Those are few, and
they pass in part because balancing now begins later than the check strikes.

## The fix stopped the balancing of full nodes

**How it showed.** A developer who reran `test_a_new_node_listens_at_the_address_of_one_that_is_gone` saw it fail. Of four machines one was gone, and a second had been away. Copies then had
every region of the other two, and the second machine's nodes never got their share back.

**Cause.** Each move waited for a region for the next standby. That could only be on the node that the copy was to leave, where nothing but a move would free one.

**Fix.** The first move of a run goes ahead without a standby if no margin has one and some home lacks a standby already. That gives the node a margin again, from which the later moves borrow.

**Cost.** In a cluster that is short of standbys, each full node costs one more home its standby. If every home has one, a full node still waits.

**Test.** `CrowdedBalancing.B15_*` failed without the fix.

## What remains

Each has a test among `WithoutTheDirectory.DISABLED_*`. None can give a wrong answer.

- **A home that is in the midst of a move or a renewal when the directory goes away** cannot fail over until that is back. For a move that is one home at a time, for a fill and one write to the
  directory: 4 to 20 ms in the run above, with regions of 256 KiB on a crowded host. The pair cannot go back to the old standby, since its proposal may still land. It cannot go on to the new one, since the directory may decline
  that (R12), or accept a rival's repair that knows nothing of it (B7). Either could leave two pairs serving. A mend would have the directory promise the next placement before the home gives anything up, and have the slow path, drains and
  `status` allow for an epoch with four regions. That is a new protocol, with wrong answers as the price of a mistake, so it was not built.
- **A home without a standby** cannot be helped by its two copies alone. If they are only cut off from each other, each could take a new partner, and both pairs would serve. Some third party must choose,
  and a home has two: its standby and the directory.
- **A client that has not read a node's record** cannot use the node, since no node can vouch for a process (F4). B16 covers clients that are being polled and reach the directory, and for standbys only up to twelve nodes.
  Repairs, drains and new homes do not wait for it.
