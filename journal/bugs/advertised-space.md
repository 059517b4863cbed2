# A space in `--advertise` stopped a cluster for good

**Found by** a tester of stress and the transports.

**How it showed.** One node of three was restarted with `--advertise "HOST "`. Within seconds all calls failed.
`status`, `dump`, `retire` and `recover` said that the council's record was damaged, even after the option was mended.

**Cause.** The node's own record allowed a space, but the other nodes copied its address into the council's record, where spaces separate the fields.
Only the records of nodes and homes were read back before they were put.

**Fix.** Every store that `Location` opens refuses a record that would not decode, and a voter whose seat would not (`directory/checked_store.h`).
Options are checked as they are parsed, and refused by name (`apps/cli/validators.h`). Looking for the same mistake found more:
`--advertise` took a port or a wildcard, `nan` passed for a number, a bad `--machine` was refused only after `init`,
and an empty value passed for no option at all, so that `init --restore ""` opened a cluster without its lists.

**Cost.** One more decoding for each write to the directory.

**Tests.** `CheckedStore.*` and `tests/system/test_options.py`.
