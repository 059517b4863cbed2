# Silent callers used up a node's open files

**Found by** the tester of guards and other users.

**How it showed.** With a limit of 4,096 files, a stranger made 2,000 silent connections a second. A node without a disk then did not end on SIGTERM, and a durable one could exit with "Too many open files" as it resumed.

**Cause.** The acceptor left the rest of the process 16 descriptors. A handover or a resumption opens more than that at once.

**Fix.** Callers that have not proved the secret get a quarter of the limit, and at most 4,096 as before (A2).

**Cost.** Under a limit below 16,384 files, a true caller is displaced after fewer later arrivals: 1,024 at the kernel's default.

**Test.** `TcpTest.A2_UnauthenticatedPeersTakeAQuarterOfTheDescriptorsAtMost`.
