# A fan of a dropped list was retired with an unmarked stone

**How it showed.** Seed 7553 of the narrow simulator broke S3, soon after [counted crowds](../counted-crowds.md) came in. No answer was wrong, and no release had it.

**Cause.** A lifter died with the mark of stone 0 on the mirror alone, and a failover lost that. The stone had never been linked, so the list could still be emptied and dropped.
The sweep's lifter then searched for the node before the fan, which it now does before it marks. That search ended `no_such_list`, upon which a fan is simply retired.

**Fix.** If the list has ended, the lifter goes on without that start. So it marks the stones first.

**Cost.** None.

**Test.** `Fans.S3_StonesAreMarkedThoughTheirListHasEnded` fails without the fix.
