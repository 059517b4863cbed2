# Three wrong assumptions, of etcd and of locked memory

**A mapping without access costs no locked memory.** It does: after `mlockall(MCL_FUTURE)` its whole size counts against `RLIMIT_MEMLOCK` (mlock(2)). So without `CAP_IPC_LOCK`, `connect` could not map the embedded directory's GiB.
It now maps one page, unlocks that, and lets the mapping grow. `test_a_client_that_locks_its_future_memory_*` failed before. A client on shared memory still needs a limit above 8 MiB, for its rings and their alignment.
`mlockall(MCL_CURRENT)` after `connect` would still count the GiB.

**Any user may list etcd's alarms.** Not in 3.4.42, 3.5.28 and 3.6.9, which were the very releases that the manual recommended. etcd's issue 21663 says so of 3.5.28, and that 3.5.29 allows it again.
The manual now recommends each one's successor. With a password, `status` had `etcd_alarms_unknown` on 3.4.42, and no problem on 3.4.43. Both were built from their tags, with their own gRPC and gateway, and partly older libraries. The system tests of etcd, its disks and `recover` pass with 3.4.43. The other four have the same lines in their source, and were not run.

**etcd can serve JSON on a Unix socket.** Without namespaces, `up` had etcd listen at `unix://127.0.0.1:PORT`. From 3.4.28 on, the JSON gateway of 3.4 dials that URL, and its gRPC refuses a host there.
With 3.4.43 every member ended at once: "invalid (non-empty) authority". 3.4 takes no URL without a host, so no spelling suits every release.
The members now listen on the loopback, behind TLS with a certificate that only their owner can read, and the gates speak that. Callers see no difference. Peers keep their Unix sockets, which need no gRPC.
`test_only_its_owner_reaches_it[no namespaces]` passes with 3.4.23 and 3.4.43. CI has only the first.
