# `retire` by etcd's URL gave up paused nodes

**Found by** a tester of the handling of machines.

**How it showed.** A cluster of `up --directory etcd` on shared memory had two paused nodes. Given the URL in place of the folder,
`retire` took both without `--give-up-data`, and a third of the homes were lost.

**Cause.** The nodes' life locks are in the folder, so their fate was unknown. Without leases, `Coroner::bring_to_an_end` refused only a process that was known to run.

**Fix.** Without leases it takes only a process that is known to have ended.

**Cost.** A dead node of such a cluster is retired only by way of the folder, as the refusal says.

**Test.** `test_retire_by_url_does_not_take_a_paused_node` in `tests/system/test_local_etcd.py`.
