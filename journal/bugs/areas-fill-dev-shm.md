# Passing clients, or a paused node, filled /dev/shm until nobody could connect

**How it showed.** With 100 shells that stayed and room for 200, 1,289 of 1,500 clients that came one at a time were refused. With one
of four nodes paused, 200 runs of `status` filled 256 MiB, and then no client could connect.

**Causes.**

- A client tried 16 adjacent areas and then opened a new one. Clients that stay hold adjacent areas, so newcomers kept opening more.
- Once `/dev/shm` was full, the first area that could not be given memory ended the search, though others were free. Each such
  failure also used up an area's number.
- An area passed on only once every living node had served its entries. So each client that had called a paused node left 2 MiB that nobody could take.

**Fix.** A client tries 64 scattered areas, then a new one, and then all. An area counts as opened only once it has memory. A client that
has passed over eight areas with unserved entries takes the next. It then does without that node's ring, and the blocks that the entries
name, until the node has served them or ended (S4 in `shm/layout.h`). In the two scenes nobody is refused now, and `/dev/shm` grows by 6 and by 24 MiB.

**Cost.** Up to 64 tries for a lock at connecting, and not 16. That was not timed. With more than 64 clients some free areas are still overlooked while there is room,
but ever fewer as they multiply. The segment's format is unchanged.

**Tests.** In `fabric/shm_test.cc`, `PassingClientsFind*`, `ClientsThatLeaveMessages*` and `FullDevShm.*` failed without the fix.
`AnHeirHasTheBlocks*` checks the new half of S4.

**A second reading** followed a node that is frozen at each step of serving, heirs of heirs, and a node that restarts meanwhile. It found no way for an heir to get an earlier owner's reply.
