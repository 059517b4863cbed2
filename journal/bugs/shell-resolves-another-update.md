# A repeated `resolve` of the shell told of another update

**Found by** a reader of the shell's documents.

**How it showed.** A take and then a clear ended `unknown`. `resolve` said `forgotten`. Repeated, as is allowed after an error, it said `ok`, but of the take.

**Cause.** So that a doubt that will never be told [hides no earlier one](shell-forgotten-hides-doubts.md), the shell moved on after `lost` or `forgotten`. An answer does not name its update.

**Fix.** A doubt stays until it is told, or given up by the new command `dismiss`. Moving on at any other command would have left the same mistake to scripts that do something between two tries.

**Cost.** A script that repeats `resolve` until it is `invalid` must now `dismiss` what is `lost` or `forgotten`.

**Test.** `test_a_repeated_resolve_of_the_shell_*`, which failed before.
