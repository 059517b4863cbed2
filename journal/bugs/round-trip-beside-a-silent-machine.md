# Beside a silent machine a client stopped measuring round trips

**How it showed.** With one machine frozen, a janitor whose round trip a stall had inflated kept that figure for a minute and more. Its eras last 16 round trips, so
memory came back very late.

**Cause.** Replies were measured only at the head of the queue of open messages. With a long timeout some probe of the silent machine was always there.

**Fix.** `Batcher::pass_probes` measures and drops the answered messages behind those to suspected nodes. The open ones keep their order.

**Cost.** A test in each turn, and a few steps for each reply while a probe is open. It was not measured.

**Test.** `Leak.JanitorBesideASilentMachineForgetsAStall` failed with 12 of 16 seeds before the fix.

**A second reading** found that the fix also measured replies which had queued behind the message of a second silent node, if a probe lay
between them. In a story the timeout rose from 40 ms to 273 ms with the second silent node, and to 600 ms with the third. Those replies are now
dropped unmeasured, as they were before. `Leak.SecondSilentNodeDoesNotLengthenTheTimeout` failed before that.
