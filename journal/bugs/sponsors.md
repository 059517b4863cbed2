# Any caller with a foreign address vouched for a twin

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** A node's end counted once a caller from another address had come in search of it ([why](twins.md)). A tester of that fix found the first of these four faults.
Testers had named the others as leads, and the author of this fix staged them.

- A janitor in a container is cloned along with its host, and has an address of its own. It vouched for the twin, whose end then passed for the original's.
- So did a stranger without the secret, who only had to name the incarnation.
- Behind a proxy on the node's own host all callers were local, so its end never counted.
- A living twin took the heir out of the record, and the successor of a node that had really crashed exited as "still running".

**Cause.** A caller's address says nothing of whether it was cloned along, and a hello for another process was never checked against the secret.

**What could tell a caller that was not cloned.**

| | |
| --- | --- |
| Its boot id | Containers of one host share it, and so do machines that were started from one snapshot. A caller in a virtual machine on the clone would pass. |
| The hello of a relay, which names the calling node | Not every cluster has relays. And it could be overheard, and replayed to a twin. |
| Calls from most of the machines, or all | A node would not come back while the others are paused. It would only raise the number of machines that must be cloned together. |
| **That it is a node of another `--machine`** | Nodes of one host must have one name already, or both copies of a home could be there. |

**Fix.** Rule R11, and `cluster/sponsorship.h`. The process that has seen the end draws a word, and sends it to nodes of other machines. Such a *sponsor* sends it back to the address in the directory.
Both hellos are made with the secret. The sender, and not the receiver, makes sure that they leave the host, so a proxy does no harm. A process that waits for its own id sponsors others too.
One that is sent away, though the lock shows that the last process has ended, no longer exits. It waits for a sponsor, without being an heir.

**Cost.** A restart and a stop wait for a sponsor's next look, which it takes twice a second. A janitor's call came within 0.2 s.
Without a node of another machine an end does not count, even if clients call: so for the last machine of a cluster that is stopped, and for a machine that has crashed while all others are paused or gone.
That one comes back when another machine does, or by `retire`. In return no client need call any more.
The hello has two new values of `caller`. The wire version is the same, but nodes of earlier builds sponsor nobody.

**What remains** cannot be told from a case in which the id must pass. Suppose that two machines are cloned together, into a network in which they have their old addresses and reach the true etcd, while the originals are silent.
One twin is killed and started again. It and the other twin then send and receive just what they would after a real crash, with all other machines paused, and that node is to come back by itself.
Originals that are not silent do not help: one that answers through the directory looks just like the living twin above. To obey it would save some of these cases,
but only by a wait in every restart and stop, which proves nothing of a paused one. `test_machines_that_were_cloned_together_*` is expected to fail.

After a reboot there is no lock, and a living twin still sends the successor away until the twin is ended. That is right: it might be the original, whose address has been taken.

**Tests.** In `system/test_twins.py`, these failed without the fix: `test_a_container_on_a_clone_*` for a member and for a stranger, the cases "behind a proxy", and `test_a_living_twin_*`.
Two more check that nodes come back beside a paused one, and after all have crashed. `HandshakeTest.*Errand*` cover forgery and replay.
`test_a_drained_node_records_*` now also cuts the way to the node, since a sponsor would otherwise call it.

**A tester of the fix** overheard the calls back to two paused originals, and passed them on to clones at other addresses, without the secret. Both ids passed, and lists were lost.
A newcomer now heeds a call back only if it announces the very address of the last process, so one that spells it differently waits as after a reboot.
`test_a_call_back_that_a_stranger_passes_on_*` failed without that. Whoever passes calls on to a clone that has *kept* the address has moved the address there, which is the README's known issue.

The same tester found that the fix made a second process of a living node wait for ever, if it had another address and the lock was free, as on a clone. It used to exit as "still running",
and does so again, since no sponsor would call it. `test_a_living_node_sends_a_newcomer_*` failed without that.
