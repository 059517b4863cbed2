# A list that had answered `no_such_list` came back from a fallback

**How it showed.** A tester cut off one of two machines while lists were being dropped. The other went on alone, and answered `no_such_list`. It then crashed, and the cut healed.
In three runs of three, some of those lists were alive again with all their orders.

**Cause.** The doom is a write to the head's first word, and had reached only the survivor. The transcript that brings a fallback up to date had only links (R14).

**Fix.** It also names the doomed heads. The other words that change in a block were looked at too: the linked bit, a head's notes and a finished member's words alter no answer.
A transcript of 0.3.0 is still a valid one.

**Cost.** Two bytes for each doomed head.

**Test.** `Fallback.R14_ListThatTheSurvivorShowedAsDroppedStaysSo`.
