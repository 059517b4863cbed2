# A filling home stayed unavailable although a region had been prepared for it

**How it showed.** Two of 135,000 random schedules ended with a call that was stuck: seeds 1898392430000003768 and 3375488788000015302, at 4a190b0.
A janitor had made a home's next standby and failed the home over, to move it. Then the machine of the old standby froze for good.

**Cause.** The one spare region was the next standby. Such a region comes free when its home's epoch passes, which used to happen when the
home went on alone. Since [rule R15](pause-then-crash.md) a filling home may not do that, so nothing ever freed it.

**Fix.** A filling home that finds no spare uses a region that was begun for its own next epoch. What was to be a standby is taken over, under
a new nonce. A rival's reservation for a copy is shared, since the rival may still commit it, and both write the words of the same sealed survivor.
The nonce's lowest bit tells the two kinds apart.

**Cost.** A nonce has 23 random bits and not 24. A repairer that pauses just before it takes a standby over may take it from a home that has
been renewed meanwhile. That home then lacks a standby until a janitor's next run.

**Test.** `Fallback.R15_FillingHomeUsesWhatWasBegunForIt`. Both seeds passed with the fix.
