# `recover` could not overwrite a backup's long transcripts

**Found by** a tester of the directory, by reading. It was shown only in a unit test.

**Cause.** A bundle of puts first reads what its keys hold, and was sized by the new values alone. If a backup's transcripts were much longer, the reply passed the store's limit of 1 MiB, in every run.

**Fix.** A bundle that fails is tried again at an eighth of its size.

**Cost.** A run whose etcd has gone tries twice more before it fails.

**Test.** `Rebuilding.ShortRecordsReplaceManyLongOnes`.
