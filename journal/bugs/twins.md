# The end of a node's twin passed for its own

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** A machine that is cloned while a node runs has a *twin* of that process, with its incarnation and its lock. Once the twin was killed, a newcomer on the clone took
the id of a silent original at once. Two such nodes do the harm of [a superseded pair](superseded-pair.md). A second reader of that fix found it, by argument.
The author of this one found a likelier way, by reading: a twin that was stopped in order recorded the node's end, and the healthy original then exited as retired.
To stop the nodes on two clones was enough to lose homes.

**Cause.** Both proofs of an end, the lock and the process's own word, speak of the process on one machine, and a clone has both.

**What could tell a clone.**

| | |
| --- | --- |
| The boot id, pids, inodes, a secret in memory | They are all cloned. |
| The hypervisor's generation counter | Not every hypervisor has one, nor does every kernel show it. |
| A gap in the clocks | A paused machine has one too, and a clone need not. |
| Whether the node's address is one of this host's | A clone behind NAT keeps it. |
| Nothing: trust the lock only while the other regions of each home are in processes that answer | That is sound. But after two crashes, or a pause and a crash on two machines, nodes would wait for `retire` where they now come back by themselves. |
| **Where the node's address leads, as seen from another host** | This is what makes one of the two the node: it is the one that clients get. |

**Fix.** Rule R11. The lock counts only once a caller on another host has come to the newcomer, and asked for the last incarnation. Janitors, gateways and relays do that by
themselves, so no message is new. Until then the newcomer is an heir like any other. A node that stops listens on for such a call, as a process that admits nobody, before it records its end.
A drained node need not. Nor is a call needed in a folder's cluster or on loopback, since the clone of such a cluster is another cluster.

**Cost.** A restart and a stop each wait for the next call, which took 0.1 to 0.2 s beside a janitor. If nobody on another host calls, a stop takes three seconds and leaves the node as
if it had crashed. A restart then waits as after a reboot, and so does one on another port. That includes a cluster on one host that does not use loopback.

**What remains** is a twin that somebody reaches. Suppose that a clone is given the addresses of two nodes, while the originals are cut off with a gateway. Each side then
sends and receives just what it would if the other did not exist, and each is promised to trade on: the one as a healthy cluster, the other as one that has lost etcd. So both acknowledge
updates, before any process has ended, and no rule of succession can help. The same goes for a gateway that was cloned with the node, and calls the twin beside it. So it does for
a twin that was cloned in the moment between a knock and its call back, as below. The README lists that.

A container on the clone passed for another host, so the caller must now be a [sponsor](sponsors.md). That has replaced the call described here, and its cost.

**Tests.** `system/test_twins.py`. No machine is cloned: two real nodes are put in the place of twins, by routing their address elsewhere. Without the fix their ids pass, whether they are killed
or stopped. It replaces a test that forged the lock files in a folder's cluster, where a clone would have had a directory of its own.

## Two usual settings of a host defeated the fix

**How it showed.** A tester of the fix found both. With `ip_nonlocal_bind`, as beside keepalived, no end ever counted: after a pause and a crash on two machines, the
crashed node never served again. And for a node that listened on `0.0.0.0` and advertised its host's name on Debian, every end counted, so that two twins lost homes.

**Cause.** An address was taken for the host's own if it could be bound, which that setting allows for all. For the same reason, a client on such a host took any node for its
local relay. In the second case the node looked up its own name, got `127.0.1.1`, and concluded that the cluster had no other host.

**Fix.** `SocketAddress::is_local` asks the routes. A name stands for loopback only if it is `localhost`, or if the node listens at it.

**Cost.** A cluster on one host whose nodes advertise such a name, and listen on `0.0.0.0`, now waits like any that does not use loopback.

**Tests.** `test_the_end_of_a_nodes_twin_*` runs with each setting, and all four cases failed without the fix. `Addresses.OnlyAHostsOwnAreOnThisMachine` covers the client's choice, and IPv6.

## A twin linked itself to the relays

**How it showed.** The author of the fix above found it by reading, and a test then showed it. A twin at another address dialled its neighbours, took the original's links, and answered
the envelopes for it from stale memory.

**Cause.** Only the end of a link that is dialled is known to be at the address in the directory. The other end was believed for its identity, which a twin has too.

**Fix.** Invariant Y2 in `fabric/relay/relay.h`. The first connection is now only a *knock*. The link is the call back, so both ends have been reached at their addresses. Nobody knocks at a twin,
and a twin's knock brings a call to the original. A knock beside a link that works is ignored. That also keeps a waiting heir from taking the links of the process before it.

**Cost.** A link takes two handshakes and two looks at the directory, and not one of each. A new node's first knock may come before it is registered, and its links then come a second later.
Clients go directly meanwhile. No message has changed its form.

**Tests.** `RelayTest.Y2_*` failed without the fix. Two `RelayWire.*` now put their taps in the way of the call back.
