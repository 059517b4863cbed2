# With `--in-flight`, a cancel overtook its insert, and the wrong book traded

**Found by** two testers, of the bindings and of the guards.

**How it showed.** After another client had made a list anew, a batch's cancel overtook its insert, or a list that existed was `no_such_list`. Of two sweeps with one record's key the first failed. Forty wide looks took 11 s and not 0.3.

**Cause.** Six predicates compared pairs of commands, and each guessed otherwise for batches and for second lists. Commands for one key were handed to the client together, so one that had to be repeated for a dropped list could already have been overtaken.

**Fix.** Each command states its uses of the cluster, of lists and of keys, and takes a lock on each in the order of the script (`apps/cli/locks.h`). It keeps those until it is answered, so a repetition needs no rule. The predicates, the stages and the limit of four calls for a key have gone.
A dropped list's number stays in the shell's cache until the name is opened again. A refusal can come before the library notices the drop, so the answer would otherwise depend on which command had emptied the cache.

**Cost.** A command that waits for its turn no longer holds up later ones that are independent of it. In memory that is over half full, a sweep overlaps only if the stock has slots for its largest batch.

**Test.** `test_shell_order.py` compares seeded random scripts of all commands, in turn and overlapping, beside another client's drops. It failed before with two of its three seeds, and so did its test of wide lines.
