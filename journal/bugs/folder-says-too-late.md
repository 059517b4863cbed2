# A plain `down` or `up` deleted a durable cluster, and a power cut brought a discarded one back

**Found by** the testers of disks and of the operator's tools.

**How it showed.**

- `up --durable` was hung up on just after the founding. The cluster served, and `status` called it durable. A plain `down` then deleted all logs.
- The power went just after `down --give-up-data`. The next `up --durable` served the discarded orders.
- The power went during the first `up --durable`. That left an empty `shm-name`, and both `up` and `down` refused the folder.
- A plain `down` of 0.2.0 deleted a durable folder's etcd and secret.

Reading found more of the kind. A killed `up` left half a cluster, which the next `up` called running. A revival that was killed after the first member of etcd never started the others.
`up --durable` said "is serving" of a cluster that a killed `down --save` had left closed. A killed `init --restore` could not be run again.

**Cause.** What a folder held was inferred from the file that `up` wrote last, while clients were let in earlier. Neither the first files nor the removal were synced.

**Options.**

| option | verdict |
| --- | --- |
| Write that file before the founding | A folder with it may then hold an unfounded cluster. Telling that from an old copy of etcd would rest on etcd, and a wrong guess deletes logs. |
| Tie the processes to `up` until it ends | It does nothing for a power cut, nor for `down`. |
| Found the cluster closed, and keep the pending step in a file | **Chosen.** What may be deleted is known without asking any process. |

**Fix.** Rule Q10. `up` first writes that a founding is pending, and founds every cluster in the phase that keeps clients out. It then notes that the opening is pending, opens, and removes the note.
`down` notes the removal before any file goes. Each note is synced. The next command clears away a pending founding or removal, and finishes a pending opening.
A lock on the note tells whether its founder still lives. The revival's plan is gone, since the folder's other files say the same.

- A durable cluster's name begins with `durable-`, which 0.2.0 and 0.3.0 refuse. A folder that 0.3.0 made keeps its name, so 0.2.0 can still wreck that one.
- A revival restarts etcd as a whole unless all members run. Without etcd's data it takes the nodes from their logs' labels, and advises `recover`.
- `down --save` starts a stopped durable cluster itself.
- `init --restore` removes a cluster that is still being restored, and begins anew. The council must first confirm that state, since a backup of etcd can show it too.

**Cost.** Each `up` makes about ten syncs and one more write to the directory. A full disk has no room for the note of a removal, which then goes on without it: if that is cut short too, `down --give-up-data` finishes it.

A sweep also killed `up` and `down` at 202 calls that rename, remove, make a folder, fork or signal, with strace. The same command worked after each.

**Tests.** `tests/system/test_cut_short.py`, which kills each command at chosen steps, and also cuts the power of an ext4 there.
