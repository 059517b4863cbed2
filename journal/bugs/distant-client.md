# A client that is far from the cluster was not served

**How it showed.** A tester of the clients put a delaying proxy before one client, while the nodes, the janitors and one trader were near each other. At a round trip of 40 ms all went well.
At 70 ms 3 of 21 inserts were `unavailable`, at 150 ms all were, and at 250 ms no list could be opened. A longer deadline hardly helped. No answer was wrong.
A `create` needs more round trips in one attempt. In the simulator all of ten succeeded at 24 ms, three at 30 ms and none at 40 ms.

**Cause.** The janitor sets the length of an era from its own round trip, and nodes refuse an attempt that is over six eras old. That is about 300 ms while anybody trades.

A new client also guessed a round trip of 20 µs and a timeout of 120 ms, so at 150 ms it suspected every node.

**Fix.** Three parts, and each is needed.

- Such a client asks for longer eras in a word beside the era's (U3). It asks before it has failed, since a failed attempt costs a quarter of its deadline. It goes by the quickest of its recent
  replies, and not by their mean. A stall inflates the mean, and a client that had been paused would then slow everybody's reuse.
- If its greeting was slow, `connect` times one more ping, and begins with that round trip.
- A `create` took 10 to 15 round trips, and a deadline of 2 s has 13. A client that is short of round trips now takes the head from its stock, and refills that while it looks the name up.
  Refilling the stock beside the usual claim of the head gained nothing: 1.9 to 2.0 s.

With two tap devices that delay each packet by 75 ms, beside a trader and two janitors near four nodes, a shell with the default deadline had all its answers: an insert in 0.6 to 1.1 s, a cancel in 0.15 to 0.3 s,
and a walk in 0.3 to 0.5 s. Connecting took 2.6 s, most of it with etcd.

**What remains.** One distant client slows the reuse of slots and fans for all, to eight of its eras. A client that awaits slots hastens the eras regardless, and one that lacks fans does not.
Its insert can lose every race for a link that near clients change within each of its round trips, and a home that moves costs it two or three of its 13.
A client with some nodes near and others far may take itself for near.

**Test.** `DistantClient.*`.
