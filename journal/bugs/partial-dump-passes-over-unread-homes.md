# After a hiccup, `dump --partial` left out whole lists, and did not say so

**How it showed.** A tester of the operator's tools followed the way from a lost home to a healthy cluster, and cut the dump off from the nodes for two seconds. Up to 142 of 277 whole lists were taken from the earlier dump,
without their newer entries. The output was that of a good run, so the operator would have stopped the old nodes.

**Cause.** If names are lost, the dump reads every home for the heads of lists. It ignored the homes that did not answer just then.

**Fix.** It tries those homes in up to five passes. If one stays unread, it says that something is out of reach, and that the cluster should be kept.

**Cost.** Beside homes that really are out of reach, such a dump takes at least four seconds longer. On a path that drops long packets it took most of a minute.

**Test.** `test_a_partial_dump_says_so_if_it_could_not_look_everywhere_for_lists` failed before.
