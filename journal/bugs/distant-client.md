# A client that is far from the cluster is not served (open)

**How it showed.** A tester of the clients put a delaying proxy before one client, while the nodes, the janitors and one trader were near each other. At a round trip of 40 ms all went well.
At 70 ms 3 of 21 inserts were `unavailable`, at 150 ms all were, and at 250 ms no list could be opened. A longer deadline hardly helped. No answer was wrong.
A `create` needs more round trips in one attempt. In the simulator all of ten succeeded at 24 ms, three at 30 ms and none at 40 ms.

**Cause.** The janitor sets the length of an era from its own round trip, and nodes refuse an attempt that is over six eras old. That is about 300 ms while anybody trades.

**Not mended.** Clients would have to ask for longer eras, which takes a new shared word. And one distant client would then slow the reuse of memory for all. It has not been tried.

**Test.** `SlowLink.DISABLED_ClientFarFromTheJanitorIsServed` is expected to fail.
