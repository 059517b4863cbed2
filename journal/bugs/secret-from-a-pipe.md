# A secret from a pipe was refused, and silent machines were blamed

**How it showed.** A tester of stress gave `--secret-file <(command)`.

**Cause.** The secret is read for each connection. The second reading was empty, and `open_store` took that error for no secret.

**Fix.** A process remembers what each pipe gave, for etcd's password too. For a cluster's URL, `open_store` passes the error on.

**Cost.** None.

**Test.** `test_the_secret_may_come_from_a_pipe`.
