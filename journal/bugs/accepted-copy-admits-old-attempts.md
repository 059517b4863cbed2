# An accepted copy admitted attempts that its home had shut out

**Found by** a second reader of rule B12. It had only been argued.

**How it showed.** In a story a home fails over, 18 eras pass, and both serving regions die. The operator accepts the dropped copy before any janitor has visited it. Its minimum era was 16, and the safe era 32.
So it would have served a paused client whose pointers lead to reused blocks.

**Cause.** A recalled fallback was given a minimum era before it served (R14). An accepted copy, which is in the same position, was not.

**Fix.** Both go through `Repair::catch_up_min_era`.

**Cost.** `accept --last-copy` must read the era. If that home is out of reach, it fails after five seconds for each unproven home, until a silent node has been woken or retired.

**Test.** `BesideAnUnprovenHome.E2_StaleCopyThatIsAccepted*`.

## Why `accept --last-copy` can still undo updates

Take a home with copies on A and B and its standby on C, and two runs. In the first, B and C die while nothing happens. In the second, a client on B is cut off from A, fails the home over to B and C,
has an update acknowledged, and dies with B and C. A failover touches only B and C (P61), so A, the directory and every living process are the same in both runs, and so is whatever `accept` does.
To serve A's copy is wrong in the second. To refuse it is what happens until an operator says otherwise, and loses the home needlessly in the first. The update itself is gone either way, with both its copies.

To tell the runs apart, a failover would have to be recorded outside B and C before the pair serves. Among three machines that is only the directory, and no call would then outlast the loss of a machine while etcd is away.

Some stale copies could be recognised, if a client that knew of the failover has lived, or the safe era has passed the copy's minimum era. That restores no update, and leaves the same choice between old data and none.
`accept` could refuse such a copy, but it is documented to serve from it, and an operator may want old data. It could declare the home lost, but that destroys a copy which is current if nobody wrote meanwhile. Neither was built.

The lists are now [mended and named](../accepting.md).
