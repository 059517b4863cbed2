# A node that was registering could undo its own retirement

**How it showed.** It has not been seen in a cluster. A developer noticed it by reading, and a test confirmed it.

**Cause.** A node's put of its record lands, and the answer is lost. The process stalls, and the operator retires it. When it goes on, it repeats the put, finds another
value than its own, and puts its record once more, without `ended` and `given_up`. Clients may by then have counted that process as gone.

**Fix.** A process that finds its own incarnation in the record keeps those two fields. It then stops, as any retired node does.

**Cost.** None.

**Test.** `DirectoryTest.ANodeThatIsRetiredWhileItRegistersStaysRetired`, on both stores.

**A tester of the fix** read that such a process, if it had been replaced and not only retired, went on waiting for the id. Had its heir then died, it would have come back with memory in which it had served before.
It now stops, as does the loser of two processes that register at once. Nobody has staged that on the real programs, or shown a wrong answer from it. `ANodeThatIsReplacedWhileItRegistersMustStop` failed before.
