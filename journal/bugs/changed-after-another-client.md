# `changed` could hide a drop from clients that took turns

**How it showed.** By reading. Two clients pass one token to and fro. A list is created, the second names it, and it is dropped. The first then neither named it nor set `is_all`, so a copy of it stayed.

**Cause.** A client finds dropped names by comparing two of its own readings of the catalogue, and neither had that list. It trusted any token that was later than its first reading.

**Fix.** It remembers the eras of the last 4,096 tokens that it has given. With any other, it names all if names have changed.

**Cost.** Clients that take turns name all after each create or drop.

**What was left.** Two clients' tokens of one era were the same number, and the shell could not show `is_all`. [Both are mended](token-of-another-client.md), in a way that replaces this fix.

**Test.** `Changed.CH5_ClientThatWentOnAfterAnother*`.
