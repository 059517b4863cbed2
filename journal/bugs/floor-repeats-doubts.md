# The floor's gateways repeated updates that were in doubt

**How it showed.** A reviewer of the floor read it. After a stall of the network, repeated inserts met `exists`, and an order that had been filled meanwhile came back.

**Cause.** The gateways are older than `resolve`. The ledger excused such an order's second life.

**Fix.** A gateway resolves its doubt, and makes the update again only after `not_done`. The ledger has lost both excuses, so the floor now checks the verdicts of `resolve` too. The cancels that empty the lists beforehand are resolved likewise.

**Cost.** An update whose outcome is forgotten counts as an error, and ends the run if the lists are still being filled. Parts have format 7.

**Tests.** `Tunnel.UpdatesInDoubtAreResolved` and `Tunnel.AnUpdateThatStaysInDoubt*`. Both fail if inserts are repeated.
