# `create` with `exist_ok` raised `NoSuchList`

**How it showed.** A tester of the clients called it beside a client that kept dropping the name.

**Cause.** After `exists` it opened the name only once.

**Fix.** It creates again. So do the two gateways in `examples/`, and the tools' `open_or_create`. The risk checker passes over a list that is dropped meanwhile.

**Cost.** None.

**Test.** `test_create_gives_a_list_though_*`.
