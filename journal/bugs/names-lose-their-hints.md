# Beside a lost home, whole lists turned `lost` as memory filled

**Found by.** A tester of the answer `full`. The bug is older than that fix.

**How it showed.** A home that held names was lost. Lists that every client could still open answered `lost` once memory had been filled (P27). `dump --partial` still saved them.

**Cause.** Only hints lead to a name behind a lost one. When pages run short the sweep takes back small indexes and thins others, since a search stores the hints again. No search gets past a lost name.

**Fix.** None yet.

**Test.** `LostList.DISABLED_NameBehindALostOneOutlastsAShortageOfPages`.
