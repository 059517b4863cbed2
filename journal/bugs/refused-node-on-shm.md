# On shm, a refused second process cut the running node off for good

**How it showed.** Three nodes ran in pid namespaces of their own, as in containers. Each was started a second time, and refused.
Afterwards no list could be read, though every node still ran, and a third start was admitted.

**Cause.** A server has the kernel end its generation, by registering it as a robust futex. It did so before it looked whether
the node was running. When a thread ends, the kernel clears any such word that bears the thread's id, and in containers the
serving threads of two processes have the same id.

**Fix.** Servers of one node start one at a time, under a lock on the segment's file, and only one that has found the last
generation ended registers the futex (S6 in `shm/layout.h`). Looking first without the lock would leave a gap: a process that
lost a race could be killed before it had withdrawn its futex.

**Cost.** Two system calls at a node's start. A process that is frozen in those microseconds keeps others from starting as that
node, as it would a moment later.

**Test.** `test_a_refused_second_process_with_the_same_pids_*` in `system/test_containers.py` failed without the fix.
`ShmTest.AServerIsRefusedWhileAnotherOfItsNodeIsStarting` checks the lock.
