# A filling home stayed unavailable although a region had been prepared for it

**How it showed.** Two of 135,000 random schedules ended with a call that was stuck: seeds 1898392430000003768 and 3375488788000015302, at 4a190b0.
A janitor had made a home's next standby and failed the home over, to move it. Then the machine of the old standby froze for good.

**Cause.** The one spare region was the next standby. Such a region comes free when its home's epoch passes, which used to happen when the
home went on alone. Since [rule R15](pause-then-crash.md) a filling home may not do that, so nothing ever freed it.

**Fix.** A filling home that finds no spare uses a region that was begun for its own next epoch. What was to be a standby is taken over, under
a new nonce. A rival's reservation for a copy is shared, since the rival may still commit it, and both write the words of the same sealed survivor.
The nonce's lowest bit tells the two kinds apart.

**The first fix had a bug,** which a second reading and seed 209909787000030569 at e16505a both found. The directory may accept the standby just as it
is taken over. It then looked gone, so the death of one copy left the home unproven. The new nonce is now the standby's own without its last bit.
That fence key proves that the standby never served, and the home is repaired without an operator.

**Cost.** A nonce has 23 random bits and not 24. After that race a home lacks a standby until a janitor's next run.

**Tests.** `Fallback.R15_FillingHomeUsesWhatWasBegunForIt` and `Fallback.R15_StandbyThatWasTakenOver*`. All these seeds passed with the fix, as did
1456981991000018843 and the narrow 1843220718000008919, which had failed in the same way.
