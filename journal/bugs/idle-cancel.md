# An idle client's first cancel ended `unknown` on a healthy cluster

**How it showed.** A tester of the clients found it. A shell inserted an order and waited for input, while a node was killed and started again. Seconds after
the cluster had healed, 14 of 18 such shells were told `unknown` at once when they cancelled the order.

**Cause.** A client marks an entry that it has just inserted without looking at it. It judged "just" by the era, which it learns from replies, so for an idle
client no time had passed. One half of its CAS went to the dead process, and the other was refused for its age. That leaves no way to find the outcome.

**Fix.** It also goes by the clock, and looks first unless it has learnt a new era within the time of three.

**Cost.** While eras are long or stand still, some such cancels take two round trips and not one.

**Test.** `Shortcut.ClientThatHasBeenIdleLooksBeforeItCancels` was told `unknown` without the fix.

**A tester** repeated the case. All 18 shells were told `ok`, and so were 120 first calls of other kinds.
