# `changed` could hide a drop from clients that took turns

**How it showed.** By reading. Two clients pass one token to and fro. A list is created, the second names it, and it is dropped. The first then neither named it nor set `is_all`, so a copy of it stayed.

**Cause.** A client finds dropped names by comparing two of its own readings of the catalogue, and neither had that list. It trusted any token that was later than its first reading.

**Fix.** It remembers the eras of the last 4,096 tokens that it has given. With any other, it names all if names have changed.

**Cost.** Clients that take turns name all after each create or drop.

**What is left.** Two clients' tokens of one era, about 50 ms, are the same number. And the shell cannot show `is_all` in the lines that it has. To name a dropped list to anybody, the cluster would have to keep its name for as long as tokens last, which is for ever.

**Test.** `Changed.CH5_ClientThatWentOnAfterAnother*`, which its mutation fails.
