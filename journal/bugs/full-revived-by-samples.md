# An insert said `full` though slots had been free for seconds

**How it showed.** A tester of the clients found it. Gateways with a deadline of 20 ms were rightly told `full`. A book of 2,000 orders was cancelled,
and 8 s later all 12 gateways were told `full` again, up to four times in a row.

**Cause.** [An earlier fix](full-from-an-old-search.md) let a search of all memory count at any age, once a sample agreed with it. A book's slots lie in few
homes, so the samples missed them. It struck only if a search outlasts three quarters of the deadline.

**Fix.** A search serves only the calls that ask within three times its own length of its beginning (A1). While calls keep coming the next search has ended
by then, so they are still told `full`. A first version counted from the search's end. But a blocking client does nothing between its calls, so its search can end hours after it began.

**Cost.** A client that inserts only now and then into full memory, with a deadline shorter than a search, gets `unavailable` and never `full`. A tester saw 50 of 50 such
calls end so. That is a known issue, with `LongSearch.DISABLED_*`. Such a client cannot know which it is, and `unavailable` is the answer that is never wrong.

**What remains.** No search sees all memory at one instant. One that lasts longer than slots await their reuse can miss some that come free behind it.

**Tests.** `FreedHome.A1_Old*` was told `full` without the fix, and `FreedHome.A1_SearchThatWasInterrupted*` with its first version. The fix also covers the three older stories
of A1, so that their safeguards were no longer missed. `LongSearch.A1_*` now show each of those just after a search.

**A tester** repeated the case, and none of six gateways was told `full`.
