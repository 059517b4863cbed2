# With a password, one silent member of etcd blinded some scrapes

**Found by** a tester of the directory.

**How it showed.** Four scrapes of 20 said `farlist_up 0`.

**Cause.** Each scrape opens several stores, each began at a random member, and a login at a silent one costs 4 s.

**Fix.** A new client begins at no member whose last try in this process has failed.

**Cost.** None.

**Test.** `EtcdLogin.IsNotBegunAtAMemberThatHasJustFailedAnotherClientOfTheProcess`.
