# A node that stalled in bursts was failed over in each of them

**How it showed.** Over TCP, a neighbour that took a node's core for 0.3 s in every 4 s caused failovers on a healthy cluster, [dozens in a run](../wrong-suspicions.md). In the
simulator twenty such stalls took eight homes through 480 epochs.

**Cause.** A wrong suspicion lengthens the timeout, but that halves twice a second, and so was short again by the next burst.

**Fix** (rule B14). A suspected node that answers an old message within 600 ms has only stalled. That node alone is then allowed twice as long, up to 600 ms, until it has had no such stall for a
minute. A lost message, or a longer freeze, earns nothing. The twenty stalls now change no epoch, after two that teach the clients. With four real nodes over TCP, of which one
was stopped for 0.3 s in every 4 s, each of eight bursts had caused 36 to 38 failovers, counting those of moves. Now the first causes 38, and the others none.

**Cost.** For that minute a real freeze of that node is noticed later, and calls wait through its stalls where they used to fail over. Only the oldest open message is watched, so another node's silence may be noticed late during one.
We did not measure that cost.

**What remains.** Each client suspects each node wrongly once, and again if stalls come more than a minute apart, last over 600 ms, or more than double in length.

**Tests.** `RepeatedFailover.B14_*`. `B14_NodeThatStallsInBursts*` was seen to fail without the fix. The others bound its cost.
