# `accept --last-copy` damaged lists, and named none

**How it showed.** Of four machines one froze while etcd was away, and two others then died. After `accept --last-copy` some acknowledged updates were undone, and nothing said where.
Links led to slots that the old copy did not have, so [those lists answered `lost`](damaged-lists.md) for good.

**Cause.** The old copy served as it was, beside homes that had gone on.

**Fix.** The command first closes the cluster, reads what is in use, names every list that touches such a home, and relinks what survives ([the design](../accepting.md)).

**Cost.** All calls stop for the time of that reading. The command needs about 200 bytes for each entry of the cluster, and refuses while another home is out of reach.

**Tests.** `Accepting.*`, and `test_stale_copies_are_accepted_*` on the real program.
