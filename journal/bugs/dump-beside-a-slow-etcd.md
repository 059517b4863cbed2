# The last machine served no dump beside a slow etcd

**How it showed.** In [a check from outside](../promise-checks.md#the-scenarios-of-shells) the last machine's `dump` could not read the names, while etcd took over 100 ms for a request.
A proxy that holds each of the node's requests to etcd back for 250 ms gave the same message.

**Cause.** With one or two machines left, a node needs etcd's vote before it answers on an idle connection. That takes about four requests, and a connection is idle again after 200 ms, so every round trip needs a vote.
A client gives a node up after at most 600 ms, and its transport drops a connection that is silent for a second. So no deadline could help, and the dump's own look at the cluster found the homes out of reach.

**Fix.** Before a dump gives up, it looks at the cluster once more, and waits as long as a lease lasts for each node. If at most two machines answer and every home is in reach, it goes on with a client that waits as long.
That one has a deadline of two minutes, and reads 128 lists at once. No other client's timeouts have changed, nor have the rules of votes.

**A wrong guess** was that the client's timeout was the only limit. With that alone the test passed, but two like runs failed, since the transport still dropped the connection.

These are single runs with 60 lists of one entry, on five crowded cores:

| delay of a request | last of two machines | two of three, the third silent |
| --- | --- | --- |
| 120 ms | 14 s, and 74 s with 16 lists at once | 14 s |
| 250 ms | 44 s | 52 s |
| 500 ms | fails after 131 s | not tried |

**Cost.** In a cluster with leases, a dump that meets a silent node takes five seconds longer for each such look.

**What remains.** The failure at 500 ms was not examined. Other calls still fail from about 100 ms on. A vote of fewer requests would help them all, but would change the leases.

**Test.** `test_the_last_machine_serves_a_dump_beside_a_slow_etcd`. Its delay is 160 ms, at which the old program failed three times of three.
With 250 ms it passed too, but once took 195 s on crowded cores, which is too near the deadlines.
