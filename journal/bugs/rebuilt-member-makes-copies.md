# One rebuilt member of etcd made the sound ones pass for copies

**Who found it.** A tester of the operator's tools. It came with [the fix for `make-mirror`](mirrored-etcd.md), and no release had it.

**How it showed.** One member of three was rebuilt from a snapshot, and took a write. Once it had died, every new client said that etcd had gone back in time.

**Cause.** A bundle puts the head whatever its tests say, so a member that replays the log has a higher version of it. A writer took the head's least version from that, and the sound members fell short for good.
[The same mistake](etcd-rebuilt-member.md) had been made with revisions.

**Fix.** The least version is one more than that of the head which the writer has seen. That is the same on all members. It begins at one in an empty state, and in a copy that is rebuilt.

**Cost.** Writes that overlap count as one, so the least version lags the true one. A copy that `make-mirror` has followed for most of the cluster's writes may reach it, and pass for the original.

**Test.** `test_a_member_that_rejoins_with_a_higher_version_*`.
