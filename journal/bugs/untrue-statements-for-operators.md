# Six statements of the operator's documents were untrue

**Found by** a tester of the operator's tools. In each case the documents were changed and the program was not, so there is no new test.

| statement | what happens | why it stays so |
| --- | --- | --- |
| A new machine can take a retired node's id. | Only under the old `--machine`. | Placements keep copies apart by their nodes' machines. |
| A second signal ends a node at once. | It takes 2 s if etcd is silent. | That wait is deliberate. |
| `status` always ends with the health. | If it cannot read the cluster, it prints an error and exits with 2. With `--health` that holds only while etcd answers. | Scripts rely on that code, and an empty etcd cannot be told from a wrong name. |
| Counts are exact up to 2.8 million used slots. | They can be estimates far sooner. | That is [an open bug](counts-estimated-too-soon.md). |
| A refusal of `recover` changes nothing. | It leaves keys under `recovery/` and `history/`. | The nodes are asked, and report, through etcd. |
| `recover` takes seconds. | With two of four nodes silent it took 37 s, on shared cores. | Silent nodes get their time to report before they are given up. |
