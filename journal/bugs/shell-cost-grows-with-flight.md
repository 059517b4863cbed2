# A shell's command cost more the more were in flight

**How it showed.** A find cost the shell 3.3 µs with 16 commands in flight, and 32.5 with 1,024.

**Cause.** Before a command began, it was compared twice with every open one.

**Fix.** `InFlight` files the commands by list, and counts by key those that are plain calls for one key, which never hold each other up. The rules are unchanged, and are asked only of the commands that they can concern.

**Cost.** A few lookups in hash tables for each command. On a crowded host a find then took 6.3 µs with 16 in flight and 6.0 with 1,024. Many walks of one list, or many clears, are still compared with each other.

**Test.** `test_a_command_costs_no_more_because_more_are_in_flight`, which failed before.
