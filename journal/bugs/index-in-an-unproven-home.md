# A whole list was unreadable, because its index needed an unproven home

**How it showed.** A tester of [blocking](unproven-home-eats-memory.md) crashed two of eight machines. With 4 to 7 of 75 homes unproven, walks of 29 or 30 of 30 lists ended `unavailable`, and `dump --partial` saved none.
One cancel then blocked such a list. Yet after `accept --loss` many of them were whole.

**Cause.** Searches and walks go round the index's pages in a lost home, but waited for those in an unproven one. And the new blocking took any such wait for proof that the list passes through that home.

**Fix.** Once an attempt has met an unproven home, the operation's later ones follow links alone. Only one of those blocks a list.

To treat such a home as lost for the index was not done. Clients would then erase its hints, and one that only avoids a home never hears that it is back.

**Cost.** None without an unproven home. With one, such a call first waits for that home, and then takes a round trip for each entry before its key. So in a long list it can still be `unavailable`.

**Tests.** `ListWithAnUnprovenIndex.*` failed without the fix. In the tester's case 17 of 30 lists could then be walked, and all ten that were tried of the others had indeed lost entries.

**A tester of the fix** found that a list with 30,000 entries before the unproven home was then never blocked, and stranded 16,000 slots in 30 s. A list is now also blocked if following its links takes
more than a deadline, since unlinks then fail just as well. So a long list can be blocked though it is whole. `H9_IsBlockedIfItsLinksTakeTooLong*` failed without that.
