# A home that had never been used was called lost

**Found by** the author of [rule R25](born-lost.md), by reading. Two stories now show it.

**How it showed.** Both machines of a new home died. With no spare regions on two machines, or with the era's home silent for four tries, it was declared lost, and `status` was never healthy again.

**Cause.** The repairer gave up waiting, so as not to put off the news of a true loss. But it needs room only once it has proved the home unused. And any client that has seen the era's word count the home can tell a true loss without reading it again.

**Fix.** Such a client declares the loss at once, as any does for the eight homes that every founding counts. Otherwise it waits for the word. An unused home is made anew with one copy if there is room for only one, and waits if there is none.

**Cost.** While the era's home is out of reach, a client that has never read the era says `unavailable` of a home that is lost, unless a janitor or another client has recorded the loss.

**What cannot be known.** A word that has leapt, or has taken over from a lost one, counts every home (E7). Nothing then proves that a home without copies was empty, so it is rightly lost.

**Tests.** `UnusedHome.R25_*`.
