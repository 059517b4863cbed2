# Processes that started together believed an old member of etcd

**How it showed.** A tester of [the logins](storm-of-logins.md) let one member come back as an etcd of its own, with an old state, beside two healthy ones. With a password, 39 of 150 `status` commands that
started 30 or 40 at a time showed the old state. Without a password none did.

**Cause.** A new process asks every member, but once one has answered it gives each of the others a second. The starters' own logins kept the true members busy for longer than that.

**Fix.** A login is waited for while its member answers a probe. And with a password, a process that has heard fewer than half of the members tries the others again, with longer timeouts.

**Cost.** With a password, a process that reaches only a minority of the members can take half a minute longer to start.

**Test.** `EtcdLogin.SlowMajorityIsHeardWhenAllAreAsked` failed without the fix. In the tester's case all of 140 commands then showed the true state.
