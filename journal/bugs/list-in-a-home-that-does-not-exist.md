# A `List` whose home does not exist was `unavailable` for ever

**Found by.** A tester of the calls.

**How it showed.** A `List` of a larger cluster got `unavailable` from every call, and not `no_such_list`.

**Cause.** A home that the client did not know was always taken for a new one.

**Fix.** Once an attempt on such a list has failed, the client reads the era's word. Nothing can be claimed in a home which that does not count, so the list does not exist.

**Cost.** One comparison in each attempt.

**Test.** `Doom.X1_ListInAHomeThatDoesNotExistIsRefused`.
