# A client that had rested for a third of a second was told `unknown`

**How it showed.** A tester of the clients let blocking clients sleep 300 to 350 ms between replaces, on a healthy cluster. 16 of 45,483 calls ended `unknown` within a millisecond. After longer or shorter rests none did.

**Cause.** A client learns the era from replies, so after such a rest its first attempt began in what was just the minimum era. Its reads were admitted. Then the janitor raised the minimum era, and
the CAS won on one copy and was refused on the other.

**Fix.** The replies to those reads have told the client the true era. So a call that has only just begun, and finds itself in its last era, now starts again before its CAS, as one that has lost races already did.

**Cost.** Such a call makes its reads twice. At first calls that were only slow did so too. With one seed of five, 400 gateways then took too long to recover in `Harlow/Overload`.

**What remains.** A client that has rested, and then takes over 150 ms to come to its CAS, can still be told `unknown`. That takes a [distant client](distant-client.md).

**Test.** `Shortcut.ClientThatHasRestedSendsNoCasInItsLastEra` was told `unknown` without the fix. The tester's case then had no error in 45,410 calls.
