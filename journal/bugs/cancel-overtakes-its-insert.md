# A cancel overtook the insert that it was made behind

**How it showed.** A gateway made an insert and then its cancel, without awaiting the first. In 1,000 tries of 1,000 the cancel answered `absent`, and the order stayed in the book.
Hundreds of open `replace` calls for one key also raced with each other, so that their work grew with the square of their number and most ended `unavailable`.

**Cause.** A client's calls for one key only *began* in order. The cancel's search was over before the insert sent its CAS.

Awaiting the insert was not enough either. If it ended `unknown`, its CAS could still be on its way to both copies. The cancel then found a settled link (M6), answered `absent`, and the insert landed afterwards.

**Fix.** Rules O1 and O2. A call waits until the client's earlier calls for its key have ended, and only finds run side by side. After an `unknown`, the client remembers the key, and its next call for it
first raises the version of the link that decides whether the key is present. The key is forgotten then, or once the safe era has passed the CAS.

| not chosen | why |
| --- | --- |
| Failing the calls behind an `unknown` one | The cancel is the call that is needed most then. It would not help a cancel that is made later, either. |
| Waiting until the CAS is too old to land | That takes at least seven eras, 350 ms, and for ever while some home's minimum era cannot be raised. |
| Shutting the CAS out only before a refusal, since an update that succeeds changes the link anyway | It saves about three round trips after an `unknown`, but needs a change at each place that refuses. |
| Telling keys apart by `hash_of`, as the admission's queue did | Keys whose price and time have the same sum collide. They would wait for each other, and one could end another's doubt. |
| Letting a follower inherit its predecessor's place in the window | Under `limit_begun_calls`, a busy key would keep that place for ever. |
| A timer for each follower | All calls of a client have the same deadline, so those before it end first. |

None of these was built or measured.

**Cost.** An update takes 10,437 instructions where it took 10,371, or 0.6% more, by `bench/cost.py` with its three seeds. Round trips, bytes and allocations are as before. An insert's task has grown to 512 bytes under g++.
Updates of one key no longer overlap, so a client gets one of them done in about three round trips. That also holds for `replace` calls that all answer `differs`, which used to share their round trips.
A cancel no longer pulls its waiting insert ahead of other inserts, so `Admitting.CallsForOneKeyKeepTheirOrder` expects the answers for *different* keys in another order. The model in `client/call_queue_test.cc` has followers in place of keys.
The first call after an `unknown` takes a search and a CAS more.

**Test.** `sim/key_order_test.cc`, `client/key_order_test.cc`, `ManyCalls.ReplaceOneKey` and `ClientTest.CallsForOneKeyTakeEffect*`. The simulator's history now demands the order in every schedule.
Four schedules in ten have several calls of one client open for one key, and without O1 the third fails. `safeguards.py` takes out both rules.
Only the stories notice the loss of O2: 12,000 schedules of the narrow simulator did not.
