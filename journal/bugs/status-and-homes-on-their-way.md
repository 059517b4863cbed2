# `status` could not tell homes on their way from homes that lack a copy

**How it showed.** CI failed once on a crowded machine, in `test_a_process_that_is_cut_off_from_one_machine_costs_no_mirror` with three
machines and etcd: all nodes were up, two homes had no mirror, and one was filling. That run's cluster was not kept, so its cause is not
known for certain. Busy cores alone did not bring it back in 520 readings, nor did pauses of up to 0.45 s in 4,135.

**Causes.** Longer stalls brought it back in three ways, and reading the code showed a fourth. In none of the three did a home lack a copy.

1. With some of etcd's `fdatasync` calls held up for 1.5 s, 2 of 1,259 readings had one such home more than were filling, as in CI. The home
   *stayed*, with both copies, while its janitor waited for etcd. `status` waits a second for that, and then counts it, as B11 requires. **The
   test was wrong** to allow only for filling homes, but `status` gave it no means to tell the difference.
2. With processes paused for up to 2.4 s, a node answered the first look and missed the second. Its regions then counted as gone, while it showed as up.
3. Likewise, a whole home counted as out of reach, since four visits had failed. A visit that is refused because the home has moved on counted among the four.
4. A filling home that a repair had sealed counted as filling only for a reader that had seen it before the seal.

**Fix.** `status --json` has `homes_being_renewed`, for homes that count as without a mirror though both copies answer. A node has a second for
the second look too, and then shows as down. Only visits between which a home has not moved count among the four, and there are 16 at most. The fence keys
tell whether a home is filling.

**Cost.** `status` may take a second longer for each home that it looks at again while a node stutters. A tester made it take 47 s, where it had taken 28, with 112 homes whose repairs were stuck and two nodes that ran for 4 ms in 400. It looks at the nodes once more before it gives a home up.

**Tests.** `HomeOnItsWay.*` has one for each cause. Those for the last three failed without their fixes. The system test's assertion has
[changed](../changed-tests.md). With the fix, neither kind of stall brought a home that was not accounted for, in 292 and 2,069 readings. Five had a home that was being renewed.
