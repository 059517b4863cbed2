# A janitor that started while most machines were silent exited

**Found by** the author of the witnesses.

**How it showed.** With two of three machines paused, a new janitor ended with "too few machines answer". Without a service manager there was then none.

**Cause.** It took every failure to connect for final.

**Fix.** It tries again if the directory is away, or if an observer can connect, which needs no council. A wrong secret, version or port still ends it.

**Cost.** While it waits, it connects twice every few seconds.

**Test.** `test_a_janitor_waits_for_the_council_to_have_its_majority`.

## A cluster without any janitor

A node that is not ready after three seconds stands in for the janitors. But that is part of `Readiness`, which does nothing without `NOTIFY_SOCKET`.
With that condition removed, a rebooted node got its id and the homes got their mirrors. It was taken back, since two tests in `test_succession.py` need an heir that waits for ever, and had no successors yet:
`test_an_heir_that_waits_*` and `test_retire_does_not_take_an_heir_*`. A death after which no node starts would still go unnoticed.
