# Python stored ids as prices, and dropped an account

**How it showed.** A tester of the clients gave `insert_many` an array with the fields id, time, price and value. Another re-priced an `Entry` by `_replace`, and `clear` of its account then missed it.

**Cause.** Rows were read by position alone. `_replace` copies the tuple, of which the account is no part.

**Fix.** Keys and entries that have names go by them: arrays, their rows, and named tuples. An array with other names is `Invalid`. A named tuple may have other names, unless one of ours stands in another's place. `_replace` keeps the account.

**Cost.** An array whose fields are in the right order under other names must be renamed, or passed by `tolist`.

**Test.** `tests/system/test_python_input.py`.
