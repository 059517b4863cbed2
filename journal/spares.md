# Trading in full memory

A take that leaves a part, and a replace, write a new entry before they mark the old one. So in a full cluster both answered `full`, though neither needs more room afterwards, and trading is how a full book empties.

Only the first of these was built. The others were rejected by argument.

| option | what it costs | why not |
| --- | --- | --- |
| **Spare slots at the end of each home, with an allocator of their own** | A 256th of a region, from the index's pages | |
| Change the value in place | | A conditional cancel checks the value and then marks the link, so the two must change as one word. |
| Inserts leave the last free slot of each sample | More samples for every insert | It would never run out. But after a cancel in a home without a free slot, an insert would still be `full`. |
| A bit in the claim that passes from the spare to the entry that it replaced | A bit of the era | It would never run out either, but for crashes. Those would need a janitor who counts. |

The spares are 16 in a home of 256 KiB, or 0.6% of the slots. They come on top of those that 0.2.0 had, so a dump of a full cluster still fits. `status` counts one only while it is in use, and so `free` is still what inserts can have.
A call asks for one once its samples have failed, and before the search of all memory, which in a large cluster outlasts a deadline.

**They can run out.** An order that is reduced moves into a spare and frees an open slot, which an insert may take. Nothing moves it back until it is filled, cancelled or changed again.
One order that is filled bit by bit needs only two spares, however the inserts press, and without inserts the freed slots serve the next reductions. `Spares.A3_*` shows all three cases.
`move`, `post` and `batch` take no spares.
