# A machine that is added in a retired one's place stays drained

**Open.**

**How it showed.** A tester of the operator's tools drained a node, retired it for good, and later started one with the same name and address. That was `up` and `draining`, and got no homes.
Of three machines, the next death then left every home without a mirror, so that it took no writes.

**Cause.** The newcomer takes the id that its name and address had, and a drain belongs to the id.

**What to do.** Run `farlist drain --node ID --undo`. The node's log now says so as it starts, and so does [the guide](../../docs/deploy.md#day-to-day).

**Why it is open.** To end the drain by itself takes one line, but a retired machine that only reboots looks the same. It would take homes again, and an operator who then switches two such machines off
would lose lists. That is worse.

**Test.** `test_a_machine_that_is_added_in_the_place_of_a_retired_one_*`, which is expected to fail.
