# A reboot hid a load from a snapshot

**Found by** the tester of the operator's tools.

**How it showed.** Three durable machines were loaded from old snapshots, a little before etcd's, and rebooted 1.2 s later. They then served their old memory, and hundreds of acknowledged updates were undone.

**Cause.** A node wrote the load to its log (W14) on its main thread, which was waiting for etcd. On SIGTERM it did not write it at all. The same mistake was in two more places: a process that is in doubt writes no log, and a log of votes was saved only with a beat, which a reloaded node does not make.

**Fix.** A thread looks at the vmclock every 50 ms, and the node looks once more before it ends. The log of votes is saved at once. A process in doubt leaves a file, `reloaded`, beside its log. It must not write a group, which would raise the stamp by which witnesses tell an old disk.

**Cost.** Twenty wake-ups a second, on machines that have a vmclock.

**Test.** `test_a_load_*` in `test_late_news.py` and `test_reloads.py`.
