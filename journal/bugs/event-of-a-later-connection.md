# A node crashed if its memory was put back, but not its kernel

**How it showed.** A script restores machines by writing a process's old memory and registers back with `ptrace`. Once, on a crowded host, one of five nodes then died of SIGSEGV in its TCP transport.

**Cause.** An event of `epoll` carries the number of its connection, which indexes a vector. A node's links to others' ledgers get their numbers as they are first used. The script put the vector back, while the kernel still watched the sockets of later links.
A new witness or seat after the snapshot is rare in a calm cluster, and so was the crash. With two machines that join after the snapshot, and end at the restore, three nodes of three died.

A real machine cannot meet this, since its kernel goes back too, and the vector never shrinks.

**Fix.** The transport passes over an event whose number it does not know. The same three nodes then find themselves outrun, and exit as they should.

**Cost.** None. That comparison takes the place of the one for the keeper's bell.

**Test.** `TcpTest.EventsOfConnectionsThatItDoesNotKnowAreIgnored`.
