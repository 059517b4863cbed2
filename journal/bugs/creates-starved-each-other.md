# Racing creates starved each other of the last slots

**Found by.** A tester of stress and the transports.

**How it showed.** With 100 slots free, 256 creates at once all failed, and 100 slots stayed free.

**Cause.** Each create held the slot of its head while it waited for that of its name.

**Fix.** A create takes both from the stock in one step, or neither. It then exchanges the head's for one in the home whose turn it is, if that has room.

**Cost.** The name's slot is three round trips older when it is linked.

**Test.** `LastSlots.RacingCreatesUseThem`.
