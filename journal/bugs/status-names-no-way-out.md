# `status` named no way out of a waiting stop, or of a total power loss

**Who found it.** A tester of the machines' life cycle, whose driver is now `tests/system/life_cycle.py`.

**How it showed.** Beside a dead machine that was not retired, an orderly reboot waited for good, and `status` named no command. After all machines had lost power, it said that the trouble would end by itself.

In the first case one of the machine's two nodes also ended while the other waited, in three runs of seven, so that homes took no writes. Since [leavers count on no leaver](leavers-count-on-each-other.md) both wait and serve, in three runs of three.
A node cannot know that its neighbour is to stop until that says so. So one that is told to stop first can still end alone, and `retire` then mends it.
`test_a_machine_whose_nodes_are_stopped_in_turn_*` shows that, and is expected to fail. If each node weighed its whole machine's vote, no single node could be restarted beside a dead machine, so that was not built.

**Cause.** The advice knew of one case only, that of too few votes.

**Fix.** If nodes are stopping while others are silent and no vote is spare, `status` names both, and `retire`. If no node answers, it names `down --give-up-data` and `init --restore`, for the case that all have lost power.

**Cost.** None.

**Test.** `test_status_says_what_lets_a_machine_reboot_*` and `test_status_names_the_way_back_*`, which also follow the advice.
