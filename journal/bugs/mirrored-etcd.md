# A copy of etcd by `make-mirror` passed for the original

**Who found it.** A tester of the directory saw it once. The second part was a lead from reading.

**How it showed.** etcd was copied by `etcdctl make-mirror` into one with the same id. Repairs stopped, and `recover` called it current.
And on shared memory, janitors that had met another cluster's rebuilt directory refused their own when that was back.

**Cause.** Such a copy has every trace, but its versions begin anew, and a home's epoch is its record's version. On shared memory no council says whose a later generation is, so it was followed.

**Fix.** The head says which version it has at least. A state that falls short is a copy (J3), which is refused until `recover` has rebuilt it. On shared memory a store follows only a generation that its host has begun.

**Cost.** The head has one more field.

**Tests.** `test_a_copy_that_make_mirror_*` and `test_on_shared_memory_nobody_follows_*`.
