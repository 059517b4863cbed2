# A restored etcd got a storm of logins

**Found by** a tester of the operator's tools.

**How it showed.** With a password, three members that were restored from a snapshot got 16 logins a second from 16 nodes. `recover` took 86 s, against 3 s without a password, and once failed with three nodes. All shared three cores.

**Cause.** A client dropped its token after each answer that it did not believe, since [other members may never answer a token of one that has parted](storm-of-logins.md). On a restored etcd it believes no answer, so every try cost a hash.

**Fix.** The token is set aside for the member that has just served it, and used there again within 30 s. It still goes to no other member. A token for each member once made a node spend its tries on stale ones, so the first silence or refusal drops all that are set aside.

**Result.** In one run each, `recover` took 3 s with three nodes (17 s before), and 18 s with 16 (86 s), where the first logins were still under way. Half a minute after the restore, eight nodes made no logins at all (18 a second in the tester's run), and `recover` took 3.5 s.

**Cost.** Each connection still logs in once at each member.

**Tests.** `EtcdLogin.IsMadeOnceAtEachMemberThatIsNeverBelieved` and `EtcdLogin.IsRepeatedAtAllThoseMembersOnceOneRefusesItsToken`.
