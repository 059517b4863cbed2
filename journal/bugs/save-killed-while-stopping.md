# A save that is killed while it stops the nodes cannot be run again (open)

**Found by** the tester who recorded the last runs under faults, with seed 940569.

**How it shows.** The second `down --save` exits with 2, since homes are out of reach, against P295. The file restores whole. It repeated three times of three, on shared memory.

**Cause.** By reading, `check_can_save` wants every home in reach, even once the cluster is marked as saved.

**Why it is open.** No fix was tried. The second run cannot dump again, and must not succeed unless the file that it is given is the one that was saved. The mark does not say which that is.

**Test.** `test_a_save_that_is_killed_while_it_stops_*`, which is expected to fail.
