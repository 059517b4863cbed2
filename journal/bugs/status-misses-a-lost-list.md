# `status` did not name a busy list that needed a lost home

**How it showed.** A tester of the core once saw, under load, a list that took no more updates and was not in `lists_affected`. That run was not repeated.
A developer found this way for it to happen by reading, and a test confirmed it.

**Cause.** The homes are read at different times, so the image of a busy list has breaks. After one, the trail is taken up at the next entry. If only stones lay between the break
and the lost home, the link into that home was never seen.

**Fix.** For a list with a break, the stones of all its fans are looked at too. A [closed](lost-list-eats-memory.md) list is named as well.

**Cost.** None.

**Test.** `AuditTest.StatusNamesAListWhoseStonesLeadToALostHomeBeyondABreak`.
