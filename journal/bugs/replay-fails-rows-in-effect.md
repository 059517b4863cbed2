# `replay` counted rows as failed that had taken effect

**How it showed.** A tester of the calls stalled a nearly full cluster twice. In three runs of five, two to six rows failed, though the list ended as it should.

**Cause.** Since [it resolves its doubts](restore-repeats-a-doubt.md), a row fails if the cluster cannot tell. In tight memory slots are reused early, and the evidence goes with them.

**Fix.** It then finds the row's key. If that is as the row would leave it, the row is done. Nothing is repeated.

**Cost.** A row still fails if the cluster cannot tell and the key is otherwise. To repeat it could bring a cancelled order back.

**Test.** `test_a_row_that_is_in_effect_does_not_count_as_failed`, in which the resolves run out of time instead.
