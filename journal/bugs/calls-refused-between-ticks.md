# A client that was polled once in each tick refused calls on an idle cluster

**How it showed.** By reading, and then in a story. A caller made 100 lookups every 20 ms and polled once each time, as an
event loop with a timer would. Some of its calls ended `unavailable`, though the processor and the nodes were idle.

**Cause.** The admission gives each turn 64 steps, and takes it that the caller polls again at once. Otherwise the ticks
limit the calls that begin, to a few dozen each.

**Fix.** A turn that follows one which was cut short gets a step for every 10 µs that have passed since, unless the client
has been waiting for its core (A2). The window still limits the calls that have begun.

**Cost.** A `poll` after a long pause can take longer, and calls that meet a short turn wait for one tick. A caller that
polls again within 0.6 ms sees no change. The effect on a crowded floor was not measured.

**Test.** `Admitting.A2_*` failed without the fix.
