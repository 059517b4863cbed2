# With `--in-flight`, chance decided which inserts were `full`

**How it showed.** A tester of the clients filled all memory through the shell. Inserts were `ok` after earlier ones had been `full`, against P118. [The first fix](shell-full-in-flight.md) had left that.

**Cause.** Updates that overlap take their slots in whatever order they come to need them.

**Fix.** An update begins beside others only if the client's stock has two slots for each of them. While samples find most of all memory free, a stock of 32 is enough.

**Cost.** At a round trip of 4 ms, 15,000 inserts took 5.3 s and not 4.5 with 64 in flight, and 2.2 s and not 1.8 with 1,024. Cancels, and fast links, showed no change. That is one run each on a shared host.
When memory is over half full, no more updates overlap than the stock provides for, which is at most a few hundred.

**Test.** `test_the_last_slots_go_to_the_earliest_inserts`, which failed before.
