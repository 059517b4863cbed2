# `init` could not remake the last of the first homes

**Found by** CI, in `test_init_remakes_the_homes_of_nodes_that_restarted_after_an_init_ended_early`.

**How it showed.** Three of five nodes restarted after an `init` had ended early. In 3 of 200 runs the next `init` said
"1 of the first homes have lost a region, and the 5 of 5 nodes that answer cannot take them", though at least eleven regions were spare.

**Cause.** A restarted node has a home's old region spare, but the home may not use it (R8). The planner only counts regions.
If that region was a node's last spare one and the planner preferred that node, the draft failed, and so did each further try.
The first guess was wrong: the spare regions were not all on one machine.

**Fix.** A bundle is planned with no more regions of a node than its first home may use. So that home is drafted whenever any is planned.
The planner is unchanged.

**Cost.** None. If the first home fits nowhere, the others are not tried in its place.

**Test.** `test_init_remakes_a_home_elsewhere_if_a_nodes_last_spare_region_was_its_own`, which restarts a node of one region.
