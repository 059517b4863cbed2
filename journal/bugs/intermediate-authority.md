# A file with only an intermediate authority was refused for etcd

**How it showed.** A tester who followed up the others' leads got `certificate verify failed` with a file that etcdctl takes.

**Cause.** By default OpenSSL trusts only a chain that ends in a root.

**Fix.** Every certificate in the file is trusted, and a failure gives its reason.

**Cost.** None.

**Test.** `test_an_intermediate_authority_is_enough_for_etcd`.
