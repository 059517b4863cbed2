# A program with a closed output printed over the cluster

**How it showed.** `risk_checker CLUSTER >&-`, which only reads, left a cluster on shared memory to which nobody could connect. `dump` said
that the segment was not one of this version, so every list was beyond saving.

**Cause.** A new file gets the lowest free descriptor. With the output closed, the shared segment became descriptor 1, and the program printed
over its header. The `farlist` program guarded against that in its `main`, but the library did not.

**Fix.** It has two parts.

- `connect` opens /dev/null in place of each standard stream that is closed, before it opens anything else.
- A `Descriptor` that is given the number of a standard stream moves its file to another. That covers a stream that is closed after `connect`, whose
  number the next socket would get. Alone it would leave a moment in which another thread could print into the file.

**Cost.** Two system calls in `connect`. A program's writes to a stream that it had closed now succeed, and go nowhere.

**Tests.** `test_a_program_that_has_closed_its_streams_*` in `tests/system/test_python.py`, and `tests/base/descriptor_test.cc`.
