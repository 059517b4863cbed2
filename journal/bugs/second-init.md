# A second `init` went by the nodes of the first

**Who found it.** A tester of the operator's tools.

**How it showed.** `init --nodes 6` founded half a cluster on three nodes, since three others had joined earlier and been stopped. And nodes whose `--machine` was wrong could not be started under the right one, though `init` had refused them for it.

**Cause.** Records of ended processes counted as joined, and bound an id to its machine before any home relied on that.

**Fix.** `init` leaves them out until there are homes, and before the founding they bind nothing. A node that was killed, and not stopped, still keeps its machine, and `retire` refuses before the founding. That takes `down --give-up-data`.
At first this fix made every refused start leave 128 KiB in /dev/shm, which a tester of the founding found.

**Cost.** None.

**Tests.** `test_nodes_that_were_stopped_have_not_joined`, `test_a_wrong_machine_can_be_mended_*` and `test_a_refused_start_leaves_no_file_behind`.
