# An order that was only moved was passed

**Found by** a tester, on the real programs and without any fault. While an order was re-priced between 99 and 100, 16 to 44% of the takes and sweeps bought at 900 or found nothing.
A post rested across the book, and `sweep ... all into` said `exists` of an empty list. `first`, the guard against self-trades, `clear` and a dump missed such an order too.

**Cause.** A reader sees each key at a moment of its own, and never looked back. It came to the new key before the move, and to the old one after it. The promises spoke of entries, which are keys, and so did the judges.

## Fix

One rule, Z15: a pass over a stretch counts only if no move has committed during it. `Vigil` applies it for `take`, `first`, a sweep's leg, `clear` and a dump. A post's sentry already read its links twice (Z10), but left out a member's link, which it had read before that batch was decided.

| option | why not, or what became of it |
| --- | --- |
| Read the links again, as the sentry does. | A walk has no one trail, and plain cancels at the front would starve takes. It is kept as a short cut: a search vouches for links that were there at one moment. |
| The stamp that `look` uses. | Every sweep changes it, so matchers would spoil each other's passes. Moves have stamps of their own, by list and by account, in the same table. So the layout is unchanged. |
| Read the stamp before and after. | Two more round trips. The client remembers the last value instead, and the read after the pass shares the next round trip of the call. |
| Put the era into the stamp, and call an old one quiet. | A client has no lower bound for a home's minimum era at the start of its call. |
| Only repeat the pass. | A mover that is nearer than the reader wins every race. So a reader that has failed twice *hushes* the movers (Z16). |

A writer that met a committed member stamped again each time, which would have spoiled passes for as long as the owner was away. It now lifts that member, and a sentry does not stamp.

## Cost

- On a quiet list `take`, `first`, a sweep that fills, `post` and `move` have the round trips that they had. A batch reads up to 16 more words for each home of its lists' heads, and a move writes two more.
- One more round trip is left for `clear`, for each list of a dump, for a sweep with `all` that finds too little, and for a walk that passes stones or marked entries and then changes nothing. A sweep pays one if a maker has gone.
- A client's first reading after somebody's move may take a second pass, unless it vouches.
- Beside a busy mover, a sweep of several makers walks up to four times, and the list's moves wait for one of those. A dead reader's hush holds up the next moves once, for at most half of their deadline.

## What is left

A plain walk may still show both keys or neither, and so may `locate`, `count`, `range` and `depth`. An order that a batch takes to another list is another order, so `clear_all` or a dump may miss it.
A sweep of several makers, or a `clear`, fails with an error if its pass outlasts half of the movers' deadline, wherever in the list they move. That holds for the `clear` of a quiet account too, since a home has only 4 to 64 stamps for accounts.

## What a tester found in the first version

Movers waited only a fifth of their deadline, which at 40 ms is less than the moves under way and one pass, so deep moves failed every sweep. They now wait half.
The accounts' stamps lay all over the table, so 1,024 moving accounts in one list failed the looks at its neighbours. They now have a quarter of the table to themselves.

## Tests

`tests/sim/moved_order_test.cc` stages each reader, and a mover that is twenty times nearer. `Posts.Z10_CrossesAnOrderThatMovesBehindItsMember` stages the post, and `tests/system/test_moved_orders.py` has `dump` and `clear`.
One random schedule in fifteen now has a book whose orders keep moving (`tests/sim/quotes.h`). Its judge convicts 0.3.0 at seed 151.
