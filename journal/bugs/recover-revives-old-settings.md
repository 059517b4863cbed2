# `recover` forgot a closure, or that a cluster was durable

**Found by** the tester of the operator's tools.

**How it showed.** etcd was lost just after `down --save` had closed the homes. After `recover`, `status` said healthy while every call failed. If etcd was lost just after a durable founding, the recovered cluster was one without disks, and every node exited.

**Cause.** `recover` wrote the settings as the nodes had last polled them, as in [the case of a restore](recover-revives-a-restore.md).

**Fix.** The homes' current copies correct them. If one is closed, the phase is `kClosing`, and `recover` and `status` name `down --undo`. A founding that the nodes had not heard of is durable if the copies are on durable nodes. Other nodes do not count, since one may have joined with the wrong options.

**Cost.** `recover` reads one more word of each copy.

**Test.** `test_recover_finds_*` in `test_late_news.py`.
