# The sweep missed a claim that was on the mirror alone

**How it showed.** At 3f60caa, slots came back long after a floor had drained.

**Cause.** A claim changes on the mirror first, and the sweep read claims on the primary. If the client stopped in between,
nothing showed until a failover made the claim real.

**Fix.** The sweep compares the claims of both copies, of pages and fans too, and brings the primary up. See
[deadlines.md](../deadlines.md#a-claim-on-the-mirror-alone).

**Cost.** The sweep reads each claim twice.

**Test.** `Sweep.FindsAClaim*`. `safeguards.py` takes the fix out, and demands that they fail.
