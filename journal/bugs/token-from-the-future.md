# After a restore of etcd, every token was ignored for half a minute

**Found by** a tester of the directory.

**How it showed.** With a password, no node reported to `recover` in time, and repairs stalled long after it.

**Cause.** A restore resets the index of the log, and etcd never answers a token from a later index. A client took that for overload, and kept its token for 30 s.

**Fix.** At a second silence, or while a listing is overdue, the client sends a cheap read without the token, with it, and without it again. If only the second goes unanswered, it logs in.
A first attempt left out the listings, for which janitors wait longest, and the homes then got no standbys for over 20 s.

**Cost.** Up to 0.8 s more for a second try at a silent member. A member that needs over 0.4 s for such a read still takes the 30 s.

**Test.** `EtcdLogin.IsRepeatedWithinTheCallIfOnlyTheTokenGetsNoAnswer` and `EtcdLogin.IsRepeatedAfterOneListingWhoseTokenGetsNoAnswer`.
