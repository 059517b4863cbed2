# Another user, or the host's rules on namespaces, kept a cluster of `up --durable` stopped

**Found by** the tester of guards and other users.

**How it showed.**

- A cluster that was founded with namespaces did not come back without, nor the other way round. Meanwhile its etcd dialled its peers by plain HTTP on the host's loopback, where another user got thousands of requests.
- While a cluster was stopped, another user made a file in /dev/shm under its name, or listened at one of its ports. `up` then failed.
- By reading, two runs of `up` could draw the same port.

**Cause.** A revival reused what anybody could reach in the meantime. It also chose the peers' scheme anew, while etcd remembers the first.

**Fix.**

- The members of a durable cluster's etcd meet at Unix sockets in its private folder, with or without namespaces. They use TLS there, though the folder alone would keep others out.
- A revival reads the peers' URLs from a member's database. If those are plain HTTP, as 0.3.0 made them where it had namespaces, it starts etcd only in a private network, and otherwise says what to do.
- The files in /dev/shm get a new name whenever no process is left. Keeping them in the folder was rejected: the nodes count every message there, and a mapped file on a disk can stall them.
- A port that has been taken is drawn anew, and a node then resumes at its new address (W18). `up` holds the UDP port of the same number as a claim until etcd listens.
- The nodes of each durable cluster have a loopback address of their own, so no other cluster draws their ports. etcd stays at 127.0.0.1, where clients look for the owner of its socket.

**Cost.** A client that has stayed connected must connect again if all three members of etcd have had to move.

**Tests.** `tests/system/test_revival.py`.
