# A page that its parent lacked slowed every long walk

**How it showed.** It was looked for as a cause of the walks that stalled on 32 machines. With three leaves taken out of their branches, a walk of 4,000 entries
took 90 round trips for holes, and so did the next.

**Cause.** A page that splits is linked at once, and named by its parent later, or never if its client stops in between. A lookup finds it by the `left` links. But a long batch
lists its leaves from the branches alone, so it missed the page, and missed it again when it stalled and asked once more. Restoring the hints did find the page, but told the parent only one time in eight.

**Fix.** A walk that has stalled where none of its leaves covers its key looks that leaf up, and the branches above it. Any lookup that has to move left to a page which is some eras old tells the parent.

**Cost.** Two or three more round trips at such a stall. Whether this was the stall on 32 machines is not known.

**Tests.** `HiddenPages.*`. Each fails if its half of the fix is removed.
