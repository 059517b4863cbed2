# SIGTERM did not end a durable node at once

**Found by** a design review.

**How it showed.** It took 16 s beside a frozen etcd, and for ever beside a stalled sync.

**Cause.** The node looked for the signal between its calls, and then joined its threads.

**Fix.** It gets a second, and then the process exits. To its log that is a crash. A node that stops in time also looks for its cluster's tombstone once more, so that its log does not outlive `down`.

**Cost.** None.

**Test.** `test_a_stalled_sync_and_a_frozen_etcd_hold_up_no_stop`.
