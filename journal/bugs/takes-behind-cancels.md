# Takes starve behind cancels of the oldest orders (open)

**Found by** a tester of the core. It is the likely cause of two earlier runs in which most takes failed without a fault.

**How it shows.** A gateway keeps 600 orders at one price, and cancels each after a second. At a round trip of 4 ms, 33 of 35 takes were `unavailable`. With the cancels in random order none was.
It is alike with 200 cancels a second at 10 ms, and 2,000 at 1 ms. At 10,000 and 0.2 ms, 4 of 35 failed. Nothing is lost, and `first` always succeeds.

**Cause.** A take may change only an entry before which none has stayed. It needs a round trip to see which that is, and more to mark it. By then the gateway, which needs no search, has cancelled that one too.

**Why it is open.** A quicker search would not be enough, since any entry that a read shows to be first is gone a round trip later. The take would have to mark an entry ahead of the cancels, and could not take that back if they stopped short of it.
So a mend needs cancels that give way to a waiting taker. That was not tried.

**Test.** `test_a_take_succeeds_while_the_oldest_*`, which is expected to fail.
