# One challenge led to the next

**Found by** a tester of the held replies.

**How it showed.** etcd took 150 ms for a request, and one of three machines was killed. Busy gateways then had no success for 20 s. Before the held replies they had no error.

**Cause.** A connection counted as idle once a reply had taken 200 ms. Its challenge needed etcd, and so took that long again. The held replies only added the first such wait.

**Fix.** A connection that awaits a reply is not idle, unless nothing that it has sent within 2 s has been answered. The tester's scene now has one wait of 470 ms, and no error.

**Cost.** A node that is restored together with its deputies can be asked without a challenge for 2 s after the snapshot, and not 0.2 s. Nothing would notice a snapshot that young in a sound cluster either.

**Test.** `Gate.G2_WaitForOneChallengeDoesNotLeadToTheNext`.
