# On shared memory, a paused machine of many nodes cut clients off from the healthy ones

**Found by.** A tester of stress.

**How it showed.** With 250 of 750 nodes paused, no call of a busy gateway succeeded. With 333 of 1,000 paused, both janitors suspected every healthy node, and most homes stayed without a mirror.

**Cause.** A client had 659 blocks for all nodes. A frozen node keeps up to eight, so about 120 such nodes held them all, or fewer if the messages were large.

**Fix.** Each area also has a private block for each node, which is posted to no other (S7 in `shm/layout.h`). It is used only if no other block is left and that node holds none.
So a message waits only for its own node, however many are frozen. A private block is a hole until it is used, and then gets only the pages that the message and its reply need.

**Other ways.** Sending no probe to a node that still holds a block would only have moved the limit to 659 nodes. Taking a posted block back would need an atomic claim by the node for every message.
A first version made room for 4,095 nodes at once, in a file of 1.1 TiB. It also did away with the shared spare blocks, so that any client with 13 large messages in flight began to fill private ones.

**Cost.** The wire version is 11. The file's size on paper grows from 32 GiB by 8.5 GiB for every 32 node ids, as those nodes start, and a node maps 8.5 GiB more.
A client that runs out of blocks takes 4 to 68 KiB of `/dev/shm` for each node that it then calls. The area's later owners reuse that. If `/dev/shm` is full, the message waits as before, and the log says so. Speed was not measured.

**Tests.** `ShmTest.ManyFrozenNodesLeaveAClientABlockForAnother` was expected to fail before. `ShmTest.LargeRepliesComeBesideManyFrozenNodes*` adds large replies, and heirs of an area whose private blocks are still posted.
