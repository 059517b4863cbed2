# The era could go back, and memory was then reused at once

**How it showed.** At 3f60caa, in stories: a cancel removed somebody else's order.

**Cause.** Nothing noticed if the era's word fell behind the minimum eras, so that every retired slot was free at once. That
followed `accept --last-copy` on the era's home, and the wrap of the word's 32 bits, which could take as little as 260 days.

**Fix.** The word has 40 bits, and then the next home's takes over. An accepted copy's word leaps ahead, and so does any that
a client finds behind an era that it has seen (E7). See [reclamation.md](../reclamation.md#the-era-could-go-back).

**Cost.** The layout of the word changed.

**Test.** `EraWord.E7_*`. `safeguards.py` takes each of the three parts out, and demands that its story fails.
