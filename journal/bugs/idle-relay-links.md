# Idle clients could use up a node's descriptors

**How it showed.** A tester of the clients gave the nodes a limit of 128 open files, and let about 345 clients connect and idle. Two of three healthy nodes then showed `down`, and new clients were `unavailable`.
The shipped units allow 65,536 files, so there it would take thousands of clients on one machine.

**Cause.** Each client has a link to the relay of its own machine. Those links counted towards a node's limit, but only direct connections were ever closed to make room.

**Fix.** The client that has been silent longest makes way, on whichever kind of connection (T3). Links between nodes are never closed for room.

**Cost.** None. A client whose link was closed goes directly until it has another.

**Test.** `PatientRelayTest.WhenIdleClientsUseUpTheDescriptors*` failed without the fix.
