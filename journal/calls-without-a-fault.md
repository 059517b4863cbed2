# Calls that fail without a fault

**The problem.** A third of [the known issues](../docs/known-issues.md#calls-that-fail-without-any-fault) are calls that run out of time in a sound cluster. Those that are not about crowds of inserts have these causes.

| cause | issues | state |
| --- | --- | --- |
| One deadline for a job of any size | clears, drops, and a create beside a drop | [Mended](bugs/create-beside-a-long-drop.md). |
| More calls at once than a deadline holds | bursts of cancels, creates or replaces, and a single place | A limit, but for the cancels: see below. |
| A rival changes the word more often than the caller's round trip | amended orders, a link or a free slot, newer entries, a loop on a timer | Open. The stories' rivals are 500 to 750 times nearer than the caller, and a loop's tick counts as its round trip. |
| A deadline of about 13 round trips | creates and long walks at 150 ms with jitter, polls every 100 ms | Open. Raise the deadline. |
| No limit on the bytes that walks ask for | many scans on a narrow link, perhaps the partial dump | Open: see below. |
| Full memory is read to be sure of it | `full` for a blocking client, hundreds of inserters | Open, and not tried. |

## Overload

In virtual time, with a deadline of 2 s. "In bulk" is with 64 calls open, and counts those that end in the 1.5 s for which a call may wait.

| calls | in bulk | served if all are made at once | `unknown` |
| --- | --- | --- | --- |
| 40,000 cancels, 20 µs a step, 12 seeds | 11,800 | 10,600 to 17,000 | 0 |
| 8,000 creates, the same | 4,800 to 4,900 | 5,500 to 8,000 | 0 |
| 1,000 replaces of one key, at 1 ms, one seed | 250 | 245 | 0 |

In bulk no call fails. But with one seed of 28, only 4,097 of the cancels were served, which was not traced, and stays a known issue. A wrong guess was that the excess is always refused unsent. The creates all begin, and so do the cancels with a quarter of the seeds. They then end `unavailable` at their deadline.

To let a clear give up the only place was built, and dropped. A program that allows one call may count on its insert waiting for its clear.

## Many walks on a narrow link

128 counts of 5,000 entries, from nodes that send 20 Mbit/s, all fail. Their first batches ask for over ten seconds' worth of replies, and nothing takes a request back.
[The patch](patches/link-share.patch) lets a client's open batches ask only for what the link has carried in an eighth of a deadline.

| option | seeds in which some of 256 walks failed |
| --- | --- |
| Today's code | all that were tried |
| A share of the rate seen, at least 64 entries each | about one in five |
| The same, and batches beyond some number wait (the patch) | 32 of 32 |
| The first, but the room grows by no more than a batch has brought | 3 of 24, with or without the wait |
| The room grows only by a batch's own rate | 1 of 24, but by reading it would never grow for many walks on a wide, distant link |

None is in the product. Two causes were traced. Replies that an interrupted attempt has asked for are credited to the next, short one, so the link seems to be wide.
And a queue of some hundred milliseconds makes the janitor fail homes over, whose copying then fills the link: that is the known issue of overloaded nodes.
The batcher sees every reply's bytes, and would be the better place to measure.
