# Clients stayed on direct connections that their own traffic had filled

**How it showed.** On 200 machines the opening failed two million updates, and a quarter of the homes over. A tester showed the same on 16 machines in network namespaces, whose links
carried 3,000 or 4,000 packets a second: 71 to 80% of the updates failed, and 122 to 194 of 299 homes were refilled. Under a smaller load 14% failed for as long as it lasted.

**Cause.** A client relayed only once its machine had *sent* 20,000 messages a second. A full link slows the calls, and so kept that count low. Replies then outlasted timeouts that came from the rest before.

**Fix** (Z5 in `fabric/relay/transport.cc`). Three direct replies in a row, from three nodes, that each take 5 ms more than twice their path's quickest send the client to the relays for a second.
If that recurs within two seconds of its return, half of the load is its budget for a rest: a minute, and four times as long after each relapse.
No silence counts while those late replies still come in, nor for 100 ms and their delay after.

- Replies decide, and not silence. A dead machine with three nodes would otherwise send everybody to the relays.
- Only the time in which the client was looking counts, so that a slow caller is not taken for a slow link.
- A cluster on one host has no link, and is left out.

**Cost.** A hiccup of three nodes at once costs a second on the relays, and a freeze just then is noticed about 100 ms later. Where such hiccups never cease, a machine above 500 messages a second stays on the relays.

**Tests.** `FullLink.Z5_*` and `PatientRelayTest.Z5_*`.
