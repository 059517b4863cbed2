# A change of etcd's password, while a member was down, began a storm of logins

**How it showed.** A tester of [the last storm's fix](storm-of-logins.md) ran 520 quiet clients against three members of one core each, killed one, and changed the password, in the file first.
For all of the 150 s that were watched every `status` failed, etcd elected 14 leaders, and no mirror was rebuilt after a death. No data was lost.

**Cause.** The change voids all tokens, and every client reads the nodes' records about once a second (R18). So all log in together. The hashes starve the members' heartbeats, and with two members each missed one
costs the quorum. The logins then fail, and each client sent another with its next reading, while etcd still finished the old hashes.

**Fix.** For a random 10 to 60 s after each of its logins, a client makes none for that routine reading, which fails at once instead. Every other call logs in as before. So
nodes, which make no such readings, are never kept from etcd by it. That is what the earlier fixes had fallen to.

The first form paused only after a login that had led to no answer. That ended this storm, but not the one with short-lived tokens: two minutes after it began, `status` took 50 s again. Our guess is that clients which
had just been served timed out, moved on, and found their tokens expired.

Each cell is one run of the tester's scene, on a crowded machine, with etcd at a raised priority.

| with a member down | before | after |
| --- | --- | --- |
| The password is changed | 2,500 logins in 78 s. Every `status` failed, and a death was not mended in 40 s. | 770 logins in 63 s. `status` took 33 s, then 7, and then under 2. A death was then mended in 3 s. |
| The same, over a minute after the last client's login | not run | 940 logins in 84 s. `status` took 34 s, then 20, and then under 3. |
| The same, and a node dies 2 s later | not run | 940 logins in 125 s. `status` took 45 s, and showed all mirrors. |
| No change, but tokens live for 15 s | 3,500 logins in two minutes, and every `status` failed. | 1,000 logins in two minutes. `status` took 28 s, then 14, and then under 3. |

**Cost.** A client that loses its token within a minute of a login may not reread the nodes' records for the rest of that minute, unless another call logs in. That can also follow a long outage of etcd.
It is longer than B16 waits. So if a node starts in that time and etcd then goes away, the client cannot use the homes that need this node, which is one of the README's known issues. Without a password nothing changes.

**What remains.** The first logins still come together, so etcd served hardly anybody for 40 to 60 s in these runs. Spreading those too would put the cost above on every refused token, also in small clusters. It was not tried.
`RoutineLogin.DISABLED_IsNotMadeByAllClientsAtOnce` shows it. Calls other than the routine reading still try a wrong password without a pause (`EtcdLogin.DISABLED_IsNotRepeatedAtOnce*`).

**Tests.** The two `RoutineLogin.IsNotMadeSoon*` fail without the fix. `RoutineLogin.IsMadeInTheEnd` checks that the pause ends.

**A tester of the fix** found that it costs more than that. With a member paused and the password changed, a client moved on to the silent member, sent nothing there, and waited 4 s when it next needed etcd. It now stays at the member
that refused its token (`RoutineLogin.IsPutOff*`). It still does not notice if that one falls silent. And a client that misses a node's new process fails that healthy node over: 6 to 70 times among six gateways, where there had been none.
That is open (`RoutineLogin.DISABLED_ReadingGoesOn*`). The fix stays, since the storm stopped all repairs and did not end.

The same tester saw 300 clients that connected at once take 95 to 140 s, on a crowded machine and with no control.
