# Beside a lost home, whole lists turned `lost` as memory filled

**Found by.** A tester of the answer `full`. The bug is older than that fix.

**How it showed.** A home that held names was lost. Lists that every client could still open answered `lost` once memory had been filled (P27). `dump --partial` still saved them.

**Cause.** Only hints lead to a name behind a lost one. When pages run short the sweep takes back small indexes and thins others, since a search stores the hints again. No search gets past a lost name.

**Fix.** While any home is lost, the sweep takes back no page that the catalogue's index leads to.

**Cost.** Other lists have that many fewer pages in a shortage.

**Test.** `LostList.NameBehindALostOneOutlastsAShortageOfPages` was expected to fail before.
The tester's script passed four times of four. Before, it failed in six of the eight last runs.
