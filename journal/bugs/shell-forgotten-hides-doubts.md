# A forgotten doubt hid the shell's earlier ones

**How it showed.** A tester of the clients had a cancel end `unknown` in full memory, and could then never resolve an earlier insert.

**Cause.** The shell kept a forgotten doubt, since earlier ones seemed older still. But a cancel without a receipt is forgotten at once.

**Fix.** It moves on to the earlier doubt, as after `lost`. That costs nothing.

**Test.** `test_a_forgotten_doubt_hides_no_earlier_one_*`, which failed before.
