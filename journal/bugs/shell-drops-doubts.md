# The shell forgot all but its latest doubt

**How it showed.** A tester of the clients had two takes end `unknown`. The second `resolve` said that nothing was in doubt.

**Cause.** The shell kept only as many doubts as `--in-flight`.

**Fix.** It keeps each until it is resolved, the latest first. The library says when one is too old, and a repeated `resolve` then says so again.

**Cost.** About 50 bytes for each doubt that is never resolved.

**Test.** `test_the_shell_resolves_each_of_several_doubts`.
