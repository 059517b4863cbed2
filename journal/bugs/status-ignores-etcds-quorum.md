# `status` left etcd's own quorum out

**How it showed.** A tester of the machines stopped one of three members, and `survives_next_failure` stayed true. An etcd of two members was healthy.

**Cause.** Only the nodes' quorums were counted.

**Fix.** `survives_next_failure` is false if the members in the URL have no vote to spare, and two members are at risk.

**Cost.** None.

**What remains.** `status` does not learn which members each node knows, nor where a lone member runs.

**Tests.** `test_etcd_loses_a_member_*`, whose new assertion failed before, and `Health.EtcdOfTwoMembers*`.
