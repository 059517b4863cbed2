# `down` left a cluster's memory if its `.owner` file had a second name

**How it showed.** A tester of the surroundings made a hard link to that file. `down` then took the folder for a copy.

**Cause.** The file was read by a function that refuses hard links.

**Fix.** It need only be the caller's regular file. A link that is planted under its name still does not match the folder.

**Cost.** None.

**Test.** `test_down_frees_the_memory_though_*`, which was an expected failure.
