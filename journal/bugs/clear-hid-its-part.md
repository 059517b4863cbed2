# A clear did a part of its work, and answered that nothing had changed

**Found by.** The check from outside. P23 had then been narrowed.

**How it showed.** A `clear` cancelled entries, and then ended `lost` or `no_such_list`.

**Cause.** `Emptier::Job::answer` passed those two on, since a repetition would not help.

**Fix.** It answers `unknown`. A repetition that changes nothing gives the reason. The outside judge has lost its exception.

**Cost.** One more call to learn the reason.

**Test.** `Doom.ClearThatHasDoneAPartSaysSo`.
