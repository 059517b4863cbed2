# A list that was whole again went on answering `lost`

**Found by.** The simulator's monitor, when [closing](lost-list-never-closed.md) was built.

**How it showed.** A list was closed because a part of it was lost. That part held only marked entries, and whoever had marked them unlinked them later. Every insert still answered `lost`.

**Cause.** Nothing ever cleared the bit in the head, or a client's memory of it.

**Fix.** A client that is refused, and knows that some home may be lost, walks the list. If it gets to the end it clears the bit. The refused call waits for that for up to half its deadline.
Other clients read the head before each refusal anyway, and now believe it.

**Cost.** Each refused client walks the list up to its break, at most once a second and for a sixteenth of the time. Between two such walks it answers from the last.

**What remains.** A list that was closed for damage, with no home lost, stays closed. A walk need not meet such damage, and nothing mends it.

**Test.** `LostList.H8_ListThatIsWholeAgainIsOpened`, which was expected to fail, and `H8_ClientThatWasRefusedInsertsOnceTheListIsWhole`.
