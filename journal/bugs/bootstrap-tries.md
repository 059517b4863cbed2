# `up` gave up while it was making headway

**How it showed.** While threads were being held at random for up to 300 ms, one `up` of several hundred ended with "cannot make the first homes".
That run was not repeated. The story below has the same outcome.

**Cause.** `Engine::bootstrap` had ten tries. A single timeout ends a try, and it counted even if it had made homes.

**Fix.** It gives up only after ten tries in a row that made none.

**Cost.** None on a healthy cluster. With nodes that keep stalling, `up` and `init` take longer where they used to fail.

**Test.** `Bootstrap.GoesOnForAsLongAsItsTriesMakeHomes`, which loses one message for each home.
