# The simulator's own test could fail by chance

**How it showed.** `sim_narrow` demands that its fixed schedules reach every rare event. "Two clients lifted one fan at once" came in 14 of 30,000 fresh schedules, so
any change of timing could leave the test's 8,000 without it.

**Cause.** A lifter marks most fans in one message, and is seldom stopped between two. And only one rush in four laid a fan at all.

**Fix.** In half of the rushes the saboteur pauses a client that is about to mark more stones of a fan that has some marked already. Rushes have up to six traders with five calls each.
The event now came in 19 of 4,000 narrow schedules. The rarest in the plain simulator came in 23 of 5,000. No event and no schedule was taken out.

**Cost.** None in the system.
