# Outcomes were forgotten while a fifth of the slots was free

**Found by.** A tester of the other testers' leads.

**How it showed.** A cluster had been full, and had grown. After 23 s, `resolve` had forgotten 10 of 19 takes.

**Cause.** A search of all memory released the kept slots of each full home that it passed on its way to one with room.

**Fix.** They are released in a second pass, and only if the first found no free slot.

**Cost.** A search of full memory that has kept slots reads up to twice as much.

**Test.** `RoomInOneHome.K5_NoKeptSlotIsReleased`.
