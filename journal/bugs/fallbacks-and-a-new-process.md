# A pause, a new process under the paused node's id, and one crash lost every home

**How it showed.** Of two machines, one was paused, and its homes went on alone. A new process took the paused node's id, and the other
machine crashed before the mirrors were rebuilt. Every home was declared lost, while the paused process still had all of them.

**Cause.** The id passed as soon as the survivors were seen to answer, and the fallbacks (R14) went with the old process.

**Fix.** The heir inherits them (R11). Before it takes the id, it copies each lone home into the region that the placement names as the
fallback. A lone home takes no writes, so that needs no seal. There is then no moment with one copy. Two checks keep the old process, which
may wake, from passing for the same copy: while an heir waits, a fallback neither rejoins nor is recalled. Refusing the id would have been
simpler, but a machine that was rebooted would then wait for `farlist retire`.

**Cost.** Such an heir reads the node's homes once before it serves, which was not timed. It waits while a survivor is sealed.
A rejoin visits the directory once more. If an heir has announced itself, a fallback serves only once its process has reached the directory.

**Tests.** `test_a_pause_a_new_process_*` in `system/test_succession.py`, and `BesideAnHeir.*` in
`sim/fallback_test.cc`. The heirs of the simulator's schedules inherit nothing.
