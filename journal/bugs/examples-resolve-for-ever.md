# The example gateways never ended after `down`

**How it showed.** A tester of the calls shut the cluster down under examples/gateway.cc, which then ran on in silence. gateway.c and the tutorial had the same loop.

**Cause.** They repeated `resolve` for as long as it was `unavailable`.

**Fix.** They give up after 10 s, the tutorial after 20, and report the update as unknown.

**Cost.** After a longer outage the caller is left with the doubt.

**Test.** `test_the_gateways_end_if_their_cluster_is_shut_down`. The tutorial no longer resolves anything.
