# `recover` left every home of an untouched last machine unproven

**Who found it.** A tester of the operator's tools. It came with [the fix for unseen roll calls](unseen-roll-call.md), and no release had it.

**How it showed.** One of two machines died, and seconds later etcd lost its disk. After `recover --give-up-data` no list could be read without `accept --last-copy`.

**Cause.** Hearings that fail still raise the survivor's mark. But its chronicler first read the council, which needs a hearing, and gave up there. So it never followed that mark, and every node counted as called.

**Fix.** It then checks that etcd has its mark, and reads the nodes' records for calls. Neither needs a hearing, and it reports none of the records.
A first attempt counted puts since the last reading that had counted. The calls that the survivor answered then added up to an absence, so each reading is compared with the one before.

**Cost.** Two more reads in each of a chronicler's rounds, while the council has no majority.

**Test.** `test_recover_saves_the_lists_of_a_survivor_*`.
