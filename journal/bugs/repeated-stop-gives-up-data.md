# One stop of a service with a start script lost every home

**How it showed.** A start script passed SIGTERM on, and the service manager also signalled every process of the service, as systemd does by default. Five nodes that were stopped so lost 47 of 47 homes.

**Cause.** A second SIGTERM or SIGINT meant "give up whatever you hold". But how often a request arrives depends on who passes it on, and says nothing of what the operator wants.

**Fix.** SIGTERM and SIGINT only ever ask for a handover. Giving up has a signal of its own, SIGQUIT, which no service manager sends unasked. Telling duplicates by their senders or by the time between them would have been a guess, and was not tried.

**Beside it.** A node whose secret's file had been replaced never ended on SIGTERM. Its handover opened new connections with the new secret, which everybody refused. A node now [holds the secret](../../src/directory/location.h) that it joined with.

**Cost.** Whoever sent two signals on purpose now sends SIGQUIT. The tests that did so do too.

**Tests.** `test_the_last_copies_are_given_up_only_at_sigquit`, `test_a_node_that_is_signalled_all_the_time_*` and `test_a_node_stops_in_order_after_its_secrets_file_*`.
