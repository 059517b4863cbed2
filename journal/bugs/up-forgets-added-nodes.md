# `up --durable` started added nodes on the wrong data folder

**Found by** the tester of the operator's tools.

**How it showed.** A cluster of `up --durable` got two more nodes, each with a `--data-dir` elsewhere. After a plain `down`, `up --durable` started both empty, and most lists were unavailable.

**Cause.** A revival assumed the usual data folder for every node. It also left witnesses out.

**Fix.** A durable node that has another data folder notes it in the cluster's. `up` and `restart` go by that, and start witnesses too. While nodes wait, `up` now prints their reasons.

**Cost.** None. `down --give-up-data` leaves a data folder outside the cluster's alone.

**Test.** `test_a_node_and_a_witness_that_were_added_come_back_from_their_own_data_folders`.
