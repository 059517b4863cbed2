# Two superseded nodes lived on, and lost what they acknowledged

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** Two of four machines were cut off with a gateway, and new processes were started under their ids. Nothing crashed.
6 of 43 homes were declared lost while the old processes went on acknowledging inserts, and 42 of 60 lists ended lost or wrong. After `accept
--last-copy`, a home was served twice, and the gateway found 18 cancelled orders. Of two newcomers for one id, the second also superseded the first.

**Cause.** A newcomer took silence as leave to register, and clients take a new process's empty regions as proof that the old memory is gone.

**Fix.** Rule R11, in `cluster/succession.cc`. The id passes only once the last process is known to have ended, or no placement names the node.
The newcomer first marks the record, which drains the node, and then reads the placements, so by [R12](drained-again.md) the answer stays
true. It replaces only a record that still has that process and that mark. An old process that reads the mark clears it, and the newcomer exits.

An end is proved by a lock on a file in `/dev/shm`. The same address proves nothing, since each network namespace has it. Nor do the boot id
and the pid, which cloned machines share. The mark is the record's revision and not the newcomer's name, so that it cannot be cleared and come back the same.

**Cost.** A replacement on another host, after a reboot, or in a container with a new `/dev/shm` waits for a janitor to move the homes. If two
machines are gone at once, it waits for `retire`. A node that is killed and never started again leaves an empty file. A node's record has one
more field, so the layout version is 9.

**What remains.** `retire` is taken on trust. Two nodes and a gateway that are cut off see just what they would if all else were down, and are
promised to trade on then. So the others must wait, or somebody must vouch.
A machine that is cloned while a node runs on it has a twin of that process, with its incarnation. The twin's end passed for the node's, [until later](twins.md).

**A second reading** found four faults, each now with a test. A waiting heir raised the barrier ten times a second, which failed the
proposals of a janitor 150 ms from etcd: in one run, four homes that could be repaired had no mirror after 25 s. `retire` took an heir's mark for an answer to its roll call. A
node whose registration landed unanswered removed its lock as it exited, so that the next had to wait. And a copy of the lock, in a copy of
the folder, passed for proof of an end, so the file's name now says which folder it was made in.

**Tests.** `system/test_succession.py` and `DirectoryTest.R11_*`. One schedule in twelve of the simulator has heirs for two or three
machines, under this rule, and excuses no loss for them.
