# A negative order wiped an account's exposure in the tutorial's exchange

**Found by** a tester of the clients.

**How it showed.** After an order with a negative quantity or price, an account with a limit of 1,000,000 had bids of 5,000,000.

**Cause.** `submit` and `amend` charged price times quantity before anything had checked either.

**Fix.** They refuse a price or quantity that is not positive. It costs nothing.

**Test.** `test_a_bad_order_or_amendment_changes_no_exposure`, which failed before.
