# Two openers freed each other's copies, and the home was lost

**How it showed.** A tester of [R21](two-placements-of-an-epoch.md) let etcd go back between two repairs of one home, which went on from different copies. Both openers were paused after their look for rivals. Each had freed
the other's source, and the home was lost in three runs of three, though no node had died.

**Cause.** The look must keep a paused rival from opening a copy of the epoch before, and did so by freeing it. But the look cannot know that its own placement is the one that will stand.

**A first fix fell.** It freed only the halves of a filling pair. Another tester lost the home again with a merge beside a repair from the kept copy, and let a paused opener of a home with one copy serve stale reads.

**Fix.** The look sets such a copy aside. It gets a fence key with a fresh nonce, and keeps its words. So the rival's CAS fails, and whoever would open that copy looks for rivals first, even beside an open partner.
Each opener reads its own fence keys before it changes the other's, so two that reach each other's regions cannot both open a pair. A janitor frees the copy as before, once the directory does not name it.

**A tester of that** saw the paused opener try again at once, and open the copy all the same: it still suspected the rival's source, and had not heard of the rival's new node. But a copy that was set aside proves that there is a rival.
So it is now opened only after the nodes' records have been read again, and every node has answered the look. With that the testers' four scripts all pass.
The next tester read that another home's key in a reused region had the same effect, even with a sound etcd. `Epochs.R21_AsideOfAnotherHome*` failed until that was mended.

**Cost.** A new kind of fence key, so the layout version is 14. The region is spare only once it has been collected. To a directory that has forgotten the placement the key is ahead (R20), so that home is not repaired there.
And a home whose own copy has been set aside waits until every node answers or is retired.

**Tests.** `TwoPlacementsOfAnEpoch.R21_LookLeavesARivalsSourceAlone`, `R21_PausedOpenerOfOldCopies*`, `R21_CopyThatWasSetAside*`, `R21_LookThatIsOvertaken*` and `R21_CopyIsSetAsideAgain`. Each fails without its part of the fix. None needs the second reading of the records.
