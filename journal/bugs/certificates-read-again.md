# A client lost a guarded etcd for good once it could not find its certificates

**How it showed.** A tester of the clients named the authority's file by a relative path, connected, and changed the working folder, as a daemon does. After a restart of etcd and of one node,
a sixth to a quarter of that client's updates were `unavailable` on a whole cluster.

**Cause.** The files were read anew for each connection, by the paths as given, and nothing was kept. To give up root's rights, or to remove the files, would have done the same.

**Fix.** The paths are made absolute when the client connects, the password's too. If the files are unusable later, what they last held stays in use, with a warning.

**Cost.** To remove or spoil the authority's file no longer keeps a running process from etcd. To replace it still takes effect with the next connection, unless the client's own certificate or key is unusable.

**Tests.** `TlsStrangerTest.CertificatesThatCannotBeReadAgainStayInUse` and `EtcdAccess.NamesTheSameFiles*`. Each fails without its half of the fix. The tester's case then had 3,356 of 3,356 updates succeed.
