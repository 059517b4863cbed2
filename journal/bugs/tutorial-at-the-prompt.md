# The tutorial hung in the interpreter that it starts

**How it showed.** A second tester of the clients typed it at the prompt.

**Cause.** There an empty line ends a block. CI ran it by `python -c`.

**Fix.** No block has an empty line.

**Cost.** None.

**Test.** `test_the_tutorial_runs[at the prompt]`.
