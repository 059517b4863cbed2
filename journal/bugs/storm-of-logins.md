# With a password on etcd, the restart of a member began a storm of logins

**How it showed.** A tester of the operator's tools ran 400 quiet clients against three members of one core each, and restarted one. All three then stayed saturated for the four minutes that were watched.
`status` failed, and mirrors were not rebuilt after a death. Without a password nothing happened.

**Cause.** A client dropped its token after any failure, and on any change of member. A login costs etcd a slow hash, which it finishes even if the caller has hung up. Clients gave it one second, so
the logins ran out of time, and starved the reads of the others, who then dropped their tokens too.

**Fix.**

- A call that fails takes its token to the next member. It is dropped if etcd refuses it, if the answer is not believed ([but for that member](logins-at-a-restored-etcd.md)), or after 30 s without any answer.
- A client whose token has expired logs in at the member that says so.
- A login is waited for as long as its member answers a probe that costs no hash. That is 12 s at most, and doubles up to a minute with each that runs out.
- Each login reads the password's file again. The tester had seen running processes go on with an old one.

**Earlier forms of the fix** each fell to a tester.

| form | what went wrong |
| --- | --- |
| One token for all members, always | A member that had parted from the others gave out tokens which those never answered. 5 of 18 new `status` commands heard only that member, and showed its old state. So a process that asks all members logs in at each. |
| A token for each member | The storm came back. And a node spent its tries on stale tokens, so that `retire` took it for dead. |
| A minute for a login, without probes | A member that was paused in a login kept a node from etcd for that minute, and `retire` took it for dead. |
| Probes | A login that was lost with etcd's leader kept a node away for 12 s, and `retire` took it for dead. So with a password `retire` now calls four times as long (`test_with_a_password_retire_outwaits_*`). A tester's 44 `retire`s of a living node beside faults of etcd all refused. |
| A minute for a login, with probes | A probe takes another connection, and behind one name perhaps another member. So a login that was dropped kept a node away for that minute, and `retire` took it for dead. `EtcdLogin.ThatIsLost*` shows it. |

One of those testers also found [a bug that was there before](slow-logins-and-an-old-member.md).

**Cost.** A member that has been set back in time may never answer a token from its future, so a client can need 30 s to notice such an etcd. A member that falls silent in a login costs 4 s, and not 1, so a janitor may call a node absent meanwhile. With a password, `retire` takes half a minute.

**What remains.** etcd's simple tokens expire on the members where they are not used, so in a cluster of some age a third of the clients must still log in when a member fails. With tokens that live for 15 s, and not the
usual 300, the tester's etcd was still busy a minute later. `status` took up to 16 s then, but never failed, and mirrors were rebuilt in 2 s. With fresh tokens etcd stayed at a quarter of a core.
With 520 clients, and a member that stayed down, such a storm did not end. [A later fix](storm-after-a-new-password.md) ends it within a minute, and the rest is a known issue.

**Tests.** `EtcdLogin.*`, each of which failed before the change that it came with. They use a stand-in for etcd. None needs the 30 s, the doubling of a login's timeout, the probe's test of the status,
or the second tries for a majority.
