# Some broken lists were never closed, and a whole one could be

**How it showed.** [Closing](lost-list-eats-memory.md) was to keep a broken list from using up all memory. Its author knew of two gaps, and a later reading found two more. Stories now show each.

- If every cancel answered `lost`, nothing was marked and no unlink failed. The list stayed open, and its inserts went on until memory was full.
- If a list was only damaged by an accepted last copy (H5), only clients that had met the damage looked at its head.
- Nor did a client from before the loss look, if the nodes had been started again and it never touched the lost home.
- One `lost` from an unlink closed the list for good. But an attempt may have read its way before the loss, and the list may have left that home since.

**Cause.** Only a failed unlink counted as a sign, it was believed unchecked, and only a suspicion made a client look.

**Fix.** A cancel that answers `lost` closes the list too (H8). Whoever closes first searches for the key afresh, and must know of the loss from that search's start.
Every client reads a head in the background with every 1,021st insert or replace. A client that has read a closed head, for whatever reason, suspects a loss from then on.

**Cost.** One cancel of a lost entry now closes its list, where it used to take a cancel right behind the loss. There is one more round trip in 1,021 updates, for which no call waits.

**What remains.** A client that suspects nothing may take about a thousand slots before it looks. A list in which nobody cancels grows like any other, since walks and finds close nothing.
A list whose only lost entries were marked can become whole, if whoever marked them unlinks them late. If it was closed before that, it is now [opened again](whole-list-stayed-closed.md).

**Test.** `LostList.H8_QueueWhoseCancelsAllAnswerLost*`, `H8_ListThatIsWholeAgain*`, `H8_ClientThatSuspectsNothing*` and `H8_ClientThatReadsTheHead*`. Each fails without its part of the fix.
The simulator's monitor now fails any schedule in which a list that can be followed to its end is closed, unless an unlink has taken it past a loss.
Before it had that exception, it found such a list in one of 15,000 schedules: a client closed the list just as its own unlink was mending it. Closing only for the lowest stuck run did not prevent that, and was dropped.
