# Advice that is safe to follow

A review followed the program's advice to the letter, and lost data twice.

- An operator whose own host was cut off from two healthy nodes saw them as `down`. `accept` told him to retire
  them, `retire` checked only that they did not answer *him*, and 8 of 37 homes were lost. Clients had long been
  forbidden to draw that conclusion (rule R6). The command that ends a node for good asked less than they do.
- After a real loss, one lost list kept `dump` from saving the 26 or more that were whole.

No test had caught either, because every test's operator knew the truth and could reach everything.

## Retiring

`retire` now refuses on any of four signs of life:

| sign | the case that only it catches |
| --- | --- |
| The node answers this host. | A mistyped id. |
| It answers a roll call. All 16 calls are new, twice as many as a client makes. | The operator's host is cut off. Old missed calls do not count, since the node may have woken a moment ago. |
| The janitors go on raising the minimum era of its partners, and do not fail over. | The node reaches neither etcd nor the operator, and still serves everybody else. |
| Its process is stopped on this very host, and a home waits for it. | A debugger, or a forgotten `kill -STOP`. |

A machine that is paused or wholly cut off shows none of them, and no check can tell it from a dead one. So that
much is still the operator's word, and every message now says so. There is no `--force`, because a node that shows a
sign of life can be drained and stopped.

Reading the other messages in the same spirit found four more traps. "Bring each missing node back" could be read
as "restart it", which empties a node that was only paused. `up` advised `down` without saying that it discards the
lists. `restore` advised `--merge` without saying that it revives cancelled orders. And `accept` sent the operator
to the logs to see whether a home had failed over, though any client may do that, and a client in somebody's
program logs nothing unless it has a sink.

## From a lost home to a healthy cluster

| option | why not |
| --- | --- |
| Give a lost home empty memory. | Links and hints in the other homes still lead into it. They would meet new entries of other lists, under generations that begin again. |
| Cut the broken lists out, and leave the home lost. | Entries beyond a break cannot be unlinked, and the catalogue may be one of the broken lists. It would be a new protocol on the data path, for the rarest event that there is. |
| Restore a partial dump, then `--merge` an earlier one. | It revives the cancelled orders of the lists that were whole. |
| The same, with a `restore` that adds only missing lists. | If that is cut short, its half-filled lists are no longer missing, and a second run would pass over them in silence. |
| **Combine the two dumps first, and restore one file into a new cluster.** | Chosen. `restore` keeps its meaning, and nothing is changed in the old cluster. |

The catalogue has eight parts in the first eight homes, so a loss often takes names with it. A list's head carries
its name too, and `dump --partial` then finds the lists by reading every slot. That saves whole lists that no client
can open any more.

A partial dump was itself a way to lose data: written to the usual file, it would replace the last record of the lost
lists. It now keeps that file under another name.

A broken list is left out wholly. Its surviving entries would look like a whole list after a restore, and which
ones are missing cannot be told.
