# A refused `drain` made a node refuse the true etcd

**Who found it.** CI, once `status` showed which nodes refuse etcd.

**How it showed.** `drain` failed on a restored etcd. When the true disk was back, a node that had slept since the backup refused that one.

**Cause.** `drain` wrote its flag before anything asked the council. The node read that write.

**Fix.** `drain` reads a home first. Other writes that need no hearing, such as `drain --undo`, [still do this harm](../witnesses.md#what-is-left).

**Cost.** Without the council's majority or the right secret, `drain` now fails at once, and changes nothing.

**Test.** `test_an_old_etcd_does_not_bring_back_the_copies_*[silent]`, unchanged. Two tests that used `drain` to write to an old etcd now use `drain --undo` and etcdctl.
