# A call with the blank word overstayed its deadline

**What happened.** In fresh narrow seed 3393328387000176625 of 7011da8e, a replace in a filling home overstayed by over 323 ms, where its timeout was 69.

**Cause.** A chain that stores the blank word is refused after a pause. That was one timeout. When timeouts became slimmer, such a call used up slots faster, so f5272b3a made the pause `patience`.
But that follows the slowest reply, also one that the client was too busy or paused to see, and can be 600 ms beside a timeout of 18.

**Fix.** The pause lasts at most two timeouts, as the two round trips may for which it stands.
`FillingHome.D1_*` fails without that.
