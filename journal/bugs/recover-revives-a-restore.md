# `recover` made a trading cluster pass for half restored

**Found by** the tester of the operator's tools.

**How it showed.** etcd was lost a moment after `init --restore` had succeeded, and a gateway traded on. After `recover` the cluster was "being restored" again. Every command refused it, and advised giving the lists up.

**Cause.** `recover` writes the settings as the nodes remember them, and the nodes only poll etcd.

**Fix.** A recovered restore becomes a phase of its own, `kMaybeRestored`. `init` never removes a cluster in it, `down --undo` opens it, and `down --save` saves it. `recover` says so.
A cluster in a folder is opened at once, since the folder knows whether its founding has ended (Q10).

Waiting for the nodes to learn of the opening would not do, since clients get in as soon as etcd has it.

**Cost.** The operator must know whether `init` had succeeded.

**Test.** `test_recover_does_not_let_init_remove_a_cluster_whose_restore_may_have_ended`.
