# A full disk stopped the chronicle, and `status` said healthy

**Found by** a tester of other systems' bugs.

**How it showed.** Another program filled the disks. The logs went on, but the chronicles fell behind them. After a power cut that lost etcd, `recover` brought nothing back.

**Cause.** Each save made a new file, and a failure was only logged.

**Fix.** There are two files of at least 1 MiB, which are overwritten in turn. The one that a reader would take is written last. A node reports when its disk has less than 1 MiB left, or a save fails, and `status` is `at_risk` until it reports the end of that.

**Cost.** 2 MiB, and twice the chronicle's writes. A file system that copies on write keeps no room for either file, or for the log.

**Test.** `Format.ChronicleGrowsOnAFullDisk`, and `test_a_full_disk_is_a_risk_*`. `Format.PowerCutAtAnyStep*` now reads both files, and also cuts saves that follow a cut.
