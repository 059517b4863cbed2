# Of thousands of clears or drops that were made at once, many failed

**Cause.** A clear has many steps, and 4,096 of them began at once. They shared the processor, so none ended in time to let the others in, which admission then refused (I1): 1,904 of 6,000 clears, and 808 of 9,000 drops.

**Fix.** They wait in a line of their own, from which 256 are under way, or half of `limit_begun_calls`. A drop opens its list within its one admission.
The first try only let a refused call queue again. The steps of those that had begun then missed their deadlines instead.

**Not done.** The failures of 40,000 cancels, and of 1,000 replaces of one key, are all refusals too: the client needs more than a deadline for them. To let those wait would break P28.
The calls for many keys, such as `cancel_many`, give each its own deadline.

**Cost.** The metrics no longer count a drop's opening as an `open`. If 256 in a row meet a silent home, those that wait fail too.

**Tests.** `AllAtOnce.ThousandsOfClears*` and `ThousandsOfDrops*`, which were expected to fail, and `ClearsThatCannot*`.
