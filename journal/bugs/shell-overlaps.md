# With `--in-flight` the shell answered out of order

**How it showed.** A tester of the record of calls sent an insert, a find and a cancel of one key, while another client dropped the list and made it anew. The find missed the order, or the order outlived its cancel. The same tester saw reads go back in time.

**Cause.** A list that is being dropped may refuse one call and serve a later one. The shell repeated the first on the new list. It also let any two reads overlap.

**Fix.** A refused command waits for all later calls on that list, and is repeated only if the old list served none. Otherwise it overlapped the drop, and `no_such_list` is true. Reads overlap by the same rule as updates.

**Cost.** Walks and other reads of one whole list run in turn, and `names` runs alone.

**Test.** `test_the_shell_keeps_a_keys_order_*` and `test_the_shell_makes_the_reads_of_one_list_in_turn`.
