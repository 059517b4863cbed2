# Post-only orders

## The problem

A gateway could only call `first` on the other side and then `insert`. Two that did so together both rested, and left the book crossed.

`post` is a batch of one insert. It links its member, reads the front of the other list, and then commits. Of two rivals the later one must meet the other's member, and ranks (Z7) decide who waits.
So it needed no new state in memory, and `resolve`, the order of a client's calls and the sweep know it as they know any batch.

## How it reads the other list

| option | round trips of a post | why not |
| --- | --- | --- |
| A walk after the link, as the prototype had | 5 | A walk is no snapshot: an order that is moved from ahead of it to behind it is missed, though it was under the limit at every moment. A post that crosses also claims two slots, and may abort others. |
| A search for the limit, and back from there | not built | The index would pass marked runs for nothing. But at a busy price the search ends among empty fans, and going back costs three round trips for each. |
| The takes' `Front`, with hooks | not built | It hands long ways to the walker, which hides open members, and it would need the rank, the links that it passed and the batch's own keys. |
| **A sentry that follows the links beside the search for the key, and reads them again after the link** | 6, or 2 if it crosses | |

The first reading costs no round trip, and most refusals end there, without a slot. The second is one round trip if nothing has changed. If the head leads straight past the limit, a new reading needs no check either, so a busy best price cannot starve it.

Marked nodes and a dead owner's members under the limit cost a round trip or two each. After six marked ones in a row it has a search unlink the run.

## The checks

In an eighth of the random schedules inserts are posts. One that rests enters the history as a look at every key under its limit, and the check of atomicity demands one moment for all those looks.
In half of those schedules nothing else adds entries and all posts cross, so that moment must be the post's own. `crosses` must have a key that could have been present.

## Wrong guesses

- The last link that the sentry passes needs no second reading only if it was read last. It was not, where an entry lay between two stones of one fan. A reading of the code found that, and no schedule had. The fan is now read again after an entry.
