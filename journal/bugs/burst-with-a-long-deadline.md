# With a long deadline, a burst of calls could stall for good

**How it showed.** One client with the longest deadline made 200,000 inserts at once, on three healthy nodes with 2 ms of latency. After 45,083 of them none succeeded for the remaining 7 s
of the run, while 200,000 attempts a second expired. An earlier run had not ended after 40 s. With deadlines of 10 and 60 s a few thousand a second succeeded, or fewer.

**Cause.** So many calls had begun that every attempt outlived its eras, and calls that have begun end only at their deadlines. The window let that happen in two ways.

- Its target for the round trip grew with the deadline, though eras do not.
- The target also creeps up when cuts do not help, and expired attempts lowered the window only on a crowded core. With the first cause mended, 25,000 calls were seen to have begun.

**Fix.** A deadline counts as 2 s at most for the target. When attempts expire while more than 2,048 calls have begun, the window's ceiling is halved, down to 2,048.
The same burst then ended within 6 s in eight runs of eight, on a crowded machine.

**Cost.** A client with more than 2,048 calls under way, whose attempts expire because it was paused, also has its window halved, and regains it by one call at a time. That was not measured.
The window still only keeps calls from beginning. None that has begun is put back.

**Tests.** `CallWindow.ALongDeadline*` and `CallWindow.StaysAtItsFirstSize*`. The burst itself depends on the speed of the machine, and is no test.
