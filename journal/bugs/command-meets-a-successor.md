# A command went on in the next cluster of its name

**Found by** a tester of the backups.

**How it showed.** `down` and `up` ran while a dump read. The dump took the remaining lists for dropped, replaced a file of a million entries by one of 31,500, and exited with 0.
And an `up --restore` that had been cut short by `down` timed out seconds later, and stopped the cluster that had the folder by then.
A look at the other commands found the same in `down`, `down --save`, `restore` and `replay`.

**Cause.** A folder or a URL is only a name. Most commands connect by it several times, and `LocalCluster::stop` ended whatever the folder held. R13 guards only the writes of one connection.

**Fix.** Rule Q8. `add_command` binds the process of every command but `node`, `janitor` and `metrics` to the first cluster whose settings it reads. Each connection begins by reading them, so all are covered, also those of forked workers and of future commands.
To pass an id to each connection would have left it to every caller to remember. `restore` and `replay` bind before they read their input.
A folder can be stopped without any settings, so a `Folder` likewise stands for the cluster that it held when it was opened, and shows no process of a later one.

**Cost.** `restore`, `replay` and a local `down --save` connect to the directory once more.

**Tests.** `test_a_dump_does_not_go_on_in_the_next_cluster` and `test_a_stalled_command_leaves_the_next_cluster_alone`. All seven cases failed before.
