# The library's surface

These choices were made by argument, except where there are figures.

**A walk's error is an element.** The usual iterator with a `status()` to ask afterwards lets
`for (entry : client.walk(list))` end early in silence, and a risk checker would then understate an
exposure. A range of `Result<Entry>` cannot be used without meeting the error.

**Each client serves its own metrics.** Waits are known only where they are waited. Writing them to far
memory for one endpoint to gather would add messages to the main job and a protocol to get wrong, and
would go blind just when the cluster is in trouble. So there are two endpoints. A client that has not
asked for one pays a test of a null pointer for each call and each poll. One that has keeps plain
atomic counts, because prometheus-cpp's histogram takes a lock, which a paused scrape could hold
against the gateway. A scrape of a 3-node cluster under load took 2-4 ms.

**`restore` refuses lists that have entries.** Merging by default is friendlier, until yesterday's dump
is given by mistake and brings cancelled orders back. It inserts in shuffled order, 128 at a time,
since neighbours in flight together would all fight over one link. On a shared machine, with 4 nodes
on shm, one run each:

| a million entries | `restore` | `dump` | Python's `to_numpy` | Python's `list(...)` |
| --- | --- | --- | --- | --- |
| in one list | 4.8 s | 0.4 s | 0.2 s | 1.1 s |
| in 10,000 lists | 3.2 s | 0.6 s | | |
