# While the era's home had no room for a mirror, reuse stopped everywhere

**How it showed.** A tester of the operator's tools killed one of two machines while 24 shells traded, and put a smaller one in its place. That left 12 of 28 homes
without a mirror. In 2 of 8 such scenes home 0 was among them. Lists in the other homes then took 20,736 pairs of insert and cancel, and after that
answered `unavailable`, with 26 slots live and 43,705 awaiting reuse. Nothing was lost or wrong.

**Cause.** The era advances by a CAS, which a last copy does not take (V7), and it passes to the next home only if its own is lost. Repairers raced for the few
regions, and nothing kept one for the era's home.

**Fix.** Rule R22, in `Repair::leave_room_for_era`. While the era's home lacks a mirror, the repairer of another home that is alone starts that home's repair, and
passes over the last spare region of each node that could serve it. It only chooses among fewer regions, so no home loses a mirror, and reuse has the same conditions as before.

**Cost.** Such a repair takes one more round trip. A home that finds only those regions stays without a mirror until the era's home has one, or for five seconds,
and then until its next try. It serves reads meanwhile.

**Test.** `ShortOfMirrors.R22_ReuseGoesOnThoughOtherHomesAskFirst`. Without the fix the safe era stood still. `R22_LastRegionIsNotLeftToTheErasHomeForEver` shows the limit.
With the fix, home 0 got its mirror in each of 16 of the tester's scenes.

## What remained

The era's home can still be left without a mirror, and reuse then stops until room is added:

- No region is spare on a machine that it could use. No home gives up its mirror for it.
- Room is short already when the machine dies. A home that has not gone on alone yet, or whose copy is sealed, serves nothing while it waits, so it leaves no region.
- Its own repair is held up for more than five seconds, or a repairer does not know yet that it lacks a mirror.

A story showed the first, and the others were from reading the code. [A later fix](era-on-one-copy.md) has replaced this one.
