# Old programs loaded the new library

**Found by** a tester of upgrades.

**How it showed.** Programs that had been built against 45e9a01 were started beside the library of 2bcad9a. One crashed, and another was told `no_such_list` for a list that existed. pip also passed over the new wheel where the old one was installed.

**Cause.** `List`, `Entry` and `Walk` had changed, but the version had not, and so neither had the soname.

**Fix.** The version is 0.2.0, and the soname `libfarlist.so.0.2`. CONTRIBUTING.md now says when to raise it.

**Cost.** Programs must be rebuilt, and must ask CMake for `farlist 0.2`.

**Test.** `test_programs_that_were_built_for_the_first_interface_do_not_load_this_library`.
