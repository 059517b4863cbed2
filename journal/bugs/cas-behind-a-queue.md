# A CAS behind a long queue kept its call far beyond the deadline

**How it showed.** In simulated crowds with very slow nodes, a few runs in a hundred had an insert or a cancel that was still open four timeouts (2.4 s) after its deadline.

**Cause.** A node that answers message after message is never suspected, however long one client's queue to it has grown. Reads were given up a timeout after the deadline,
but a CAS was waited for without a limit. That also held up lookups and walks, which finish half-done changes.

**Fix.** A round trip of CASes is given up two timeouts after its operation's deadline (D1, `mirror/cas_wait.h`). It counts as unanswered, as if its message had been lost.
The allocator's claims are exempt, like its scans, since no call awaits them.

**Cost.** Such an update ends `unknown`, where it would have had a definite answer later.

**Tests.** `Deadline.D1_*BehindALongQueueIsGivenUp`, for a link, for finishing one, and for a plain word. Each fails without its part of the fix.
