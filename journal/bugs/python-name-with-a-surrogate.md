# Python raised `TypeError` for a name that cannot be encoded

**How it showed.** A tester of the clients gave `create` a name with a lone surrogate, as `os.fsdecode` makes of stray bytes. P30 promises `Invalid`.

**Cause.** The name failed its conversion to UTF-8 before the library saw it.

**Fix.** The package refuses a name that is not ASCII. That costs nothing.

**Test.** `test_bad_input_is_refused`, which failed before.
