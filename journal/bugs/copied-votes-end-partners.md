# Copies of two partners' disks lost their homes

**How it showed.** By reading, and then on the real programs. Two of three machines were silent. Copies of their [votes](../votes-on-disk.md) were started at their addresses, as when a cluster's manager moves volumes in a partition.
The heirs fenced the originals, and the homes that those shared were lost, though both copies were whole. 0.2.0 waited for an operator.

**Cause.** The votes on disk stood for a lock in every way. But a disk moves far more easily than a kernel's memory, and nothing tells that from a reboot of both: the disks, the addresses and all that the others have heard are the same.

**Fix.** A disk never gives up a copy that a home may need. The heir asks what a plain `retire` asks, and otherwise waits for `retire --give-up-data`. If most witnesses have rebooted too, that command cannot fence the node. It then leaves a *waiver* for the heir, which has its own proof.
The same holds for the lock of a machine that its vmclock shows to be a copy.

**A race that the first version had.** When the partition heals, each heir may find the other's original answering. So a node whose heir waits counts as no copy, and each heir looks at its own claim last.

**Cost.** Reboots that lose a home take a command again, as in 0.2.0. So does a reboot while a partner is silent, unless that wakes. Reboots that leave a copy of every home do not.

**What remains.** Without a vmclock, clones of two running partners have their locks too. If both twins end and are started again while the originals are cut off, that cannot be told from two crashes.

**Tests.** `test_copies_of_the_disks_of_two_silent_partners_*`, and `test_the_lists_that_outlive_the_reboot_*` for the waiver.
