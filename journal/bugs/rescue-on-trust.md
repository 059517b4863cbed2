# A rescue took lists on trust, and so brought dropped ones back

**How it showed.** A dump of 300 lists, 100 drops, the loss of two machines of four, and `dump --partial --fill-from`. In two runs 39 and 73 dropped lists were back with their orders. The command did name them, among 11 and 13 living ones.

**Cause.** If neither a list's name nor its head survives, [nothing can tell](dropped-name-beside-a-lost-one.md#no-rescue-can-tell) whether it was dropped. The command chose to keep it.

**Fix.** Those lists go into `FILE.doubtful`, which is an ordinary dump. It is written first, so a rescue that is cut short never looks finished without it.
A later rescue never removes that file, and copies it aside before it replaces it by one that lacks some of its lists.

**Cost.** An operator who restores only the first file lacks the living lists of the second.

**Test.** `test_a_rescue_keeps_the_lists_that_may_have_been_dropped_apart`.
