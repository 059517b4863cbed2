# A take kept reading a hint into a home that was out of reach

**Found by.** A tester of progress.

**How it showed.** A matcher had once taken from an order in a home that later became unproven. The order was gone and the list whole, but each of its takes was `unavailable`.

**Cause.** Every attempt read the slots of the last take, and forgot them only after that read had succeeded.

**Fix.** An attempt takes the hints away as it uses them.

**Cost.** A round trip more after an interrupted attempt.

**Test.** `Take.ForgetsAHintThatLeadsOutOfReach`.
