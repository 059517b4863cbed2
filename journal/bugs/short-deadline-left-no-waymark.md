# Calls with fewer than 16 round trips failed at the same place for ever

**Found by** two floors on 200 machines, which [could not fill their lists](../filling-at-scale.md).

**How it showed.** An insert behind a few dozen nodes without hints was `unavailable` however often it was repeated, while a round trip took over an eighth of a second.

**Cause.** A search leaves a waymark every 16 round trips, and the deadline came first.

**Fix.** Once half of the deadline has gone in fewer than 32 round trips, a waymark is due every second one. The floor also tries a resting order for longer.

**Cost.** Up to eight more hints from a call that takes over a second, and only for nodes that have lacked one for six eras.

**Tests.** `Waymarks.CallsOfADozenRoundTripsGetPastTheStretch/*`, and `Tunnel.ListsAreFilledOverAVerySlowNetwork`.
