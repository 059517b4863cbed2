# Takes starve behind cancels of the oldest orders (open)

**Found by** a tester of the core. It is the likely cause of two earlier runs in which most takes failed without a fault.

**How it shows.** A gateway keeps 600 orders at one price, and cancels each after a second. At a round trip of 4 ms, 33 of 35 takes were `unavailable`. With the cancels in random order none was.
It is alike with 300 cancels a second at 4 ms, which is 1.2 a round trip, with 200 at 10 ms, and with 2,000 at 1 ms. At 10,000 and 0.2 ms, 4 of 35 failed.
Nothing is lost. `first` succeeded in those runs, but [fails beside a heavier flow](first-behind-cancels.md).

A second trigger is a living client's mass cancel by rising key. While a shell with `--in-flight 8` cancelled a book of 50,000 orders at 4 ms, 24 of 24 takes failed. With the keys in random order none did.

**Cause.** A take may change only an entry before which none has stayed. It needs at least a round trip to see which that is, and two to mark it. By then that one has been cancelled too.
The take also falls behind as it looks: `Front::find` passes at most two marked entries in a round trip, and `skip_by_walking` needs several for one entry. All this is by reading.

**Why it is open.** A quicker search might help at the lower rates. At several cancels a round trip it would not, since an entry that a read shows to be first is nearly always gone before the mark arrives. The take would have to mark an entry ahead of the cancels, and could not take that back if they stopped short of it.
So a mend needs cancels that give way to a waiting taker. That was not tried.

**Test.** `test_a_take_succeeds_while_the_oldest_*`, which is expected to fail. Its shell cancels by rising key, at eight a round trip.
