# One lost reply failed `recover`

**Found by** a tester of the directory.

**How it showed.** "A later `recover` has taken over", though there was none.

**Cause.** Every put tests the generation. So the put of a new generation fails its own test when it is repeated, and any failed test was blamed on the request.

**Fix.** `Draft` reads the request to see whether it is overtaken, and the records to see whether they have landed. That costs two reads after a lost reply.

**Test.** `Rebuilding.ALostReplyIsNotTakenForALaterRun`.
