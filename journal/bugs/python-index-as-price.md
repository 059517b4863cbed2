# Python stored a data frame's index as the price

**Found by** a tester of the clients, as a lead.

**How it showed.** `insert_many` took the named tuple `(Index, px, ts, oid, qty)`, as pandas' `itertuples()` gives it, and stored each number one field too late.

**Cause.** A named tuple with none of our names [goes by position](python-field-names.md).

**Fix.** One whose first field is called `Index` is `Invalid`. Other foreign names go on working, since any tuple was promised to. So `(price, time, quantity, order_id)` still goes by position, as the guide now says.

**Test.** `test_the_index_of_a_data_frame_*`, which failed before.
