# Any user of the machine could write to the etcd that `up` starts

**How it showed.** A tester of the surroundings rewrote records through its port (K43).

**Cause.** The members listened on the loopback, for clients and for each other, and asked nobody for credentials.

**Fix.** They listen in a network namespace of their own. A gate beside each takes calls at the usual port, asks the kernel whose socket is calling, and passes on only the owner's and root's.
It ends with its member. Another user could then take the port, so a client that was given the folder asks the kernel who listens there. One that was given the URL does not.
On a host that allows no namespaces, the members listened at Unix sockets in their folder, and [now behind TLS](assumptions-of-etcd-and-locked-memory.md).

**Other ways.** A password leaves the peers' ports open, and Debian's etcd checks it badly. Certificates would have to be given to every `etcdctl`, and to every command that names the URL.
Unix sockets alone would do, but etcd 3.4 names them only relative to its working folder, so the URLs that the members advertise are then of no use to `etcdctl`.

**Cost.** Three small processes, a thread for each connection, and one more hop for each request. The kernel needs `tcp_diag`. A single member that is restarted by hand must be run through `farlist etcd-gate`, as `tests/outside/clusters.py` does.

**Tests.** `test_etcd_gate.py`. Its first test failed before.
