# A home lost both copies in its 4,194,304th epoch

**How it showed.** At 3f60caa, in a story. Two gateways that were cut off from different machines moved a home 40 times a
second, which reaches that epoch in 29 hours.

**Cause.** A fence key has 22 bits of the epoch. `collect` compared them with the directory's whole number, and took both
live copies for garbage.

**Fix.** Those bits have a type without an order, and a region is freed only by a record that was read after its key (R7). A
client backs off from moving one home again and again (R9). See [counters.md](../counters.md).

**Cost.** One read of the directory for each region that is freed. A gateway that is cut off from a healthy machine gets
`unavailable` for up to 32 s on the homes that it has already moved.

**Test.** `Epochs.R7_*` and `TugOfWar.R9_*`. `safeguards.py` takes the fix out, and demands that
`Epochs.R7_HomeOutlivesTheWrap` fails.
