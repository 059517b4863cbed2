# Taking shares, and knowing what became of an `unknown`

## The problem

A floor with several matchers could not be built. Reading the first order and cancelling it overfilled 9,007 of 80,000 orders with eight gateways,
since `cancel` neither checked nor returned the quantity. A careful matcher still lost shares: after an `unknown`, the repetition's `differs 70` is the same
answer whether it or a rival took the 30.

Two things stood in the way of a true answer. Two cancels write the same mark (V5). And a slot is reused about 0.4 s after its unlink, while an `unknown` usually comes
after a deadline of 2 s or a longer pause.

## Whose mark is it?

Receipts have since been [replaced](signatures.md). Only the last of these was built. The others were rejected on paper, so they have no figures.

| option | why not |
| --- | --- |
| A client's number in the mark, in place of the version | The version orders the two copies. A mark without one, on the primary alone, could be ahead or a loser, and every reader's `finish` would need another round trip to tell. |
| Fewer bits of version, and a short signature | Six bits would let a busy link change only 27,000 times a second (E5), and still make one rival in 190 a twin. |
| A signature in the entry's first link, by a second CAS in the mark's chain | The word has 40 bits for the link's version and the signer. That leaves a wrong answer at 2^-18 or 2^-22 for each race in doubt, and every cancel pays a CAS. |
| The mirror's late reply | It is used already, and dies with the mirror. |
| **The mark leads to a slot of its author's** | A replace does that anyway, so a partial take is signed for nothing. A removal writes a *receipt*, which is born marked, so searches and walks pass it without a change. |

A receipt costs a claim, a write and a longer unlink. So a cancel takes one only if its caller passes a `Doubt`, and the inserter's first cancel never does.

We first let the clearer and the sweep treat a receipt like any marked entry. That is wrong: until it is linked a receipt may be rewritten, even into the live rest of an order,
and a stale copy would have had that unlinked. It was found by reading, and is rule K3.

## How long is the evidence there?

| option | why not |
| --- | --- |
| Look, and give up if the slot has been reused | On a busy book that is within a second, so a paused matcher would never learn. |
| Retire others' slots with an era a minute ahead | They would await reuse for a minute, and a dead client's remains could make memory `full`. |
| A table of verdicts in each home | It changes every home's layout, and a mass cancel overwrites it. |
| **Keep them by a bit in the claim, and release them in a shortage** | One note in each home says whether a release may have taken a slot. |

The step that makes it cheap is that absence is evidence. A client in doubt retires nothing, so a slot that was reused early was retired by a rival who had won. Only what the sweep and the clearer retire
is kept, and of that not the anonymous marks, which are what a mass cancel leaves. `status` counts kept slots as free, since an insert that needs them gets them.

## An update that has time left

A starved client's update ended `unknown` with most of its deadline left: its CAS went unanswered, and the repetition was refused for its age. With a thousand calls open, up to 28 replaces in 1,000 had
ended so. Now such an update asks what `resolve` would, in the present era, and begins anew if it was not done. That also replaced the insert's own look at a CAS that could land no more.
A mark that is not signed still tells nothing if it is there (V5), so a plain cancel gains only where its CAS had not arrived.

## The account

The slot had no word left. The first link had 20 spare bits and the owner 9, and its kind gave 3 more. So the slot is still 64 bytes, and the main job took 0.4% more instructions.
An overload `insert(list, entry)` made `insert(list, {1}, 0)` ambiguous in programs that had compiled, so it is `insert_entry`.

## The speed of a take

`bench/matchers.cc`, 30,000 orders at 11 prices, which make 0.8 fills each. Three nodes on shared memory and all the matchers shared three cores of a crowded host, so trust the round trips.
Each row adds to the one before. The figures are orders a second, and round trips for a fill.

| | 1 matcher | 2 | 4 |
| --- | --- | --- | --- |
| The head and the last take's slots in one round trip, and passed marks unlinked on the way | 31,600; 3.17 | 22,400; 8.7 | 22,600; 13.6 |
| What follows a rival's receipt is read with it | 29,700; 3.18 | 20,200; 8.0 | 19,300; 13.6 |
| The last take's first four fans are read with the head | 27,900; 3.17 | 25,300; 7.6 | 21,500; 12.9 |
| A client that takes lays a fan only after six losses | 31,300; 3.17 | 38,200; 4.1 | 30,000 to 44,900; 6.2 |

We guessed that rivals for the first entry were the cost. Counting showed 4.4 reads of fans for each take, and 0.8 of slots: the matchers' inserts raced at the end of a level, a paver laid dozens of fans, and
the level was then eaten, which left them in front of every take. Going to the walker after two fans gained nothing (19,400 to 20,100; 13.4). Without any fans four matchers did 37,100 to 45,600, and 5.7.
A book into which other clients rush orders at the best price still has such fans, and its takes are slow for as long as they lie there.

The main job took 0.5% more instructions for all this, and the same round trips.

## The simulator's check

A take whose client has died has no key. Letting it stand for a change of every key made the check of one schedule in about a thousand run for more than a minute.
Limiting it to the keys that its process had marked left one in some tens of thousands. It now stands only for those very entries.

## Matchers on three shared cores

`build/release/bin/matchers CLUSTER BOOK MATCHERS 30000` measures these, with three nodes on shared memory. They and the matchers shared three cores of a busy host. An order makes 0.8 fills.

| matchers on one book | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| orders a second | 31,000 | 38,000 | 37,000 (three runs: 30,000 to 45,000) | 22,000 |
| round trips for a fill | 3.2 | 4.1 | 6.2 | 9.4 |
