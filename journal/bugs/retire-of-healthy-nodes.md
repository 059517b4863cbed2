# `retire` ended healthy nodes that only the operator could not reach

**How it showed.** At 3f60caa, on a host that was cut off from two healthy nodes, `accept` advised retiring them. `retire`
ended both, and 8 of 37 homes were lost.

**Cause.** `retire` asked only whether the node answered its own host.

**Fix.** It refuses a node that answers a roll call through the directory, or whose copies the janitors still use. See
[operators.md](../operators.md#retiring). A machine that is paused, or cut off from everything, still looks dead.

**Cost.** `retire` takes about seven seconds.

**Test.** `test_retire_refuses_*` in `system/test_disasters.py`. The first reproduction was run again at 0020fc8: `retire`
refused both nodes, and no home was lost.
