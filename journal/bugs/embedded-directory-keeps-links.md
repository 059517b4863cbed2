# The embedded directory never dropped a last machine's links

**Found by** reading (K92).

**How it showed.** After 512 MiB of transcripts it took no more, so a last machine served no reads.

**Cause.** Its records are never reused, since any reader may have paused in one.

**Fix.** A value of over 4 KiB is appended behind the mapped part of the file, and its pages are freed when it is replaced. No place is used twice, and a reader checks afterwards that its record is still the latest (S5).

**Cost.** A system call for each long value. A process whose `ulimit -f` is below 2 GiB or so leaves long transcripts to others. The latest transcript of each key stays, as in etcd.

**Tests.** `EmbeddedStore.TakesLongRecordsForAsLongAsTheyReplaceEachOther`, which failed before, and `EmbeddedStore.S5_*`.
