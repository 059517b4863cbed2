# A memento could be lost with its folder's entry, or by age

**How it showed.** By reading fsync(2) and tmpfiles.d(5). A new file was synced, but not its folder, so a power cut could take it. And most systems remove a file in /var/tmp that has not been touched for 30 days.
A node without a seat writes its memento only once. Without it, an heir cannot object to an old etcd, and waits for `retire` where it need not.

**Fix.** The folder is synced when the file is made or removed after a failure, and the file is written anew every minute.

**Later** the memento and its test gave way to [the votes on disk](../votes-on-disk.md), whose folder is synced and whose file is written five times a second.
