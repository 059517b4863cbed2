# The names of lists

**Problem.** 100,000 names or more must lead to their lists' heads, survive like everything else, and work
while etcd is down. When memory is lost, `status` must still say which lists it took.

| option | why not |
| --- | --- |
| In the directory | 1.5 ms a name on etcd, nothing while it is down, and a thousand clients opening 10,000 lists each. |
| A hash table in far memory | A second lock-free structure, with its own sweep and its own proof. |
| Lists keyed by a hash of the name | The name would be only in the head, so a lost head could not be named. |
| **Lists keyed by the name itself** | Kept. |

The catalogue is eight ordinary lists, so it gets mirroring, repair, the index and the sweep for nothing.
A name is a number in base 66, and 32 letters need 193.4 bits: just more than a key. The choice among the
eight lists carries the rest. The head holds the same key, so either can name a list that has lost the other.

A list costs two slots. It gets its first index page after about four inserts, since a page is as large as
16 slots, and 100,000 nearly empty lists would otherwise use up the pages of the deep ones.

Nothing here was measured against its alternatives. Removing lists came later, and is in [drop.md](drop.md).

## Where a process's first list goes

A process puts the heads of its lists into the homes in turn, and began at a random one. Lists that were each made by another
process, as a script of shells makes them, could therefore all miss one node. A fault script that needs a list on every node showed
that. The first home now follows from the name, so that `book1`, `book2` and so on take the nodes in turn. Other names fall as they did.
