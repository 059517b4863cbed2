# With a password on etcd, the restart of a member began a storm of logins

**How it showed.** A tester of the operator's tools ran 400 quiet clients against three members of one core each, and restarted one. All three then stayed saturated for the four minutes that were watched.
`status` failed, and mirrors were not rebuilt after a death. Without a password nothing happened.

**Cause.** A client dropped its token after any failure, and on any change of member. A login costs etcd a slow hash, which it finishes even if the caller has hung up. Clients gave it one second, so
the logins ran out of time, and starved the reads of the others, who then dropped their tokens too.

**Fix.** A token is kept until etcd refuses it. A login that runs out of time gets twice as long the next time, up to a minute, which also spaces the logins out.

**Cost.** A member that has been set back in time may never answer a token from its future. So a token is also dropped after 30 s without an answer, and a client needs that long to notice such an etcd.
While logins keep running out, a silent member can hold a client's visits to the directory up for a minute, and not for 8 s.

**Tests.** `EtcdLogin.*` failed without the fix. They use a stand-in for etcd, and do not cover the 30 s. In the tester's case etcd then stayed at a quarter of a core, and the mirrors were rebuilt.

The same tester saw that after a change of the password, running processes went on trying the old one. Each login now reads the file again (`EtcdLogin.TakesAPassword*`).

**A tester of the fix** found that it gave a wrong answer, since at first one token served for all members. A member that had parted from the others gave out tokens which those never answered.
So 5 of 18 new `status` commands heard only that member, and showed its old state.
A token for each member mended that, but brought the storm back. Now a process that asks all members logs in at each, and a token is dropped with any answer that is not believed.
`EtcdLogin.IsMadeAtEachMember*` and `IsRepeatedAfter*` failed without that.

etcd's simple tokens expire on the members where they are not used, so in a cluster of some age a failure still makes a third of the clients log in. With a life of 15 s for tokens,
etcd was still saturated a minute later, and mirrors took 28 s. A member that calls a token invalid is alive, so the client now logs in right there, and waits up to a minute for that.
The same case was then over in 20 s. `EtcdLogin.IsWaitedFor*` failed without that.
