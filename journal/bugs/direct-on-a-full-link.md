# Clients stayed on direct connections that their own traffic had filled

**How it showed.** On 200 machines the opening failed two million updates, and a quarter of the homes over. A tester showed the same on 16 machines in network namespaces, whose links
carried 3,000 or 4,000 packets a second: 71 to 80% of the updates failed, and 122 to 194 of 299 homes were refilled. Under a smaller load 14% failed for as long as it lasted.

**Cause.** A client relayed only once its machine had *sent* 20,000 messages a second. A full link slows the calls, and so kept that count low. Replies then outlasted timeouts that came from the rest before.

**Fix** (Z5 in `fabric/relay/transport.cc`). Three direct replies in a row, from three nodes, that each take 5 ms more than twice their path's quickest send the client to the relays for a second.
If that recurs within two seconds of its return, half of the load is its budget for a rest: a minute, and four times as long after each relapse.
No silence counts while those late replies still come in, nor for 100 ms and their delay, of at most 300 ms, after.

- Replies decide, and not silence. A dead machine with three nodes would otherwise send everybody to the relays.
- Only the time in which the client was looking counts, so that a slow caller is not taken for a slow link.
- A cluster on one host has no link, and is left out.

**Figures.** 16 machines in network namespaces on 32 quiet cores, in turn with dfa3ab0f.

| scene | 0.3.0 | now |
| --- | --- | --- |
| 21,000 updates a second from rest, on three machines with 3,000 packets each: failed, in six runs | 71 to 75% | 0, 0, 0, 2, 3 and 8 updates |
| the same: round trip | 427 to 577 ms | 37 to 46 ms |
| the same: homes refilled, of 299 | 109 to 169 | 0, 0, 3, 5, 19 and 26 |
| 1,000 a second on each of 16 with 4,000 packets: failed, in three runs | 21 to 23% | 0, 5 and 54 of 128,000 |

On cores that were a third stolen, the first scene failed 3 and 12%, and the second 7%, with empty links and no suspicion. Always relaying failed 0.6% of the second there, at another moment.

**Left.** Four runs of six still failed some homes over. In the two whose logs were read, an idle janitor on another machine, with a timeout of about 40 ms, was the first to suspect a trading machine.
We reckon that the queue holds 100 ms by the time that three late replies have come. Going over on three late *silences* would be sooner, but would keep a network with some jitter on the relays for good, which only real machines can price.
A detector whose limits follow the other nodes is the other cure.

**Cost.** A hiccup of three nodes at once costs a second on the relays, and a freeze just then is noticed about 100 ms later. Where such hiccups never cease, a machine above 500 messages a second stays on the relays.

**Tests.** `FullLink.Z5_*` and `PatientRelayTest.Z5_*`.
