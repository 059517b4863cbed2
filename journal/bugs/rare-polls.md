# A client that was polled only now and then failed its calls, and late

**How it showed.** A program made a few calls, polled once and slept, again and again, on a healthy cluster where somebody else traded. These are its inserts in 8 s over shared memory. TCP was alike.

| polled every | succeeded before | longest call before | succeeded after | longest call after |
| --- | --- | --- | --- | --- |
| 60 ms | 92 of 399 | 2.1 s | all | 0.1 s |
| 100 ms | 12 of 240 | 2.2 s | all | 0.2 s |
| 200 ms | 0 of 40 | 4.2 s | all | 0.4 s |
| 500 ms | 0 of 48 | 10 s | all | 1.0 s |
| 1 s | 0 of 24 | 21 s | all | 2.0 s |

The deadline was 2 s. Each row is one run, on a crowded machine.

**Cause.** A poll takes a call one round trip further. An insert needs three or more, and nodes refuse an attempt that is older than about 300 ms. And a deadline counts at most
100 ms between two polls, so that a process which was stopped carries on.

**Fix.** Rule D5, in `client/poll_pace.h`. Once the caller has twice in a row stayed away for 50 ms with calls open, that is taken for its habit. Such times then count towards deadlines, and each poll goes on
taking turns until no call is open, for at most a tenth of the time since the last poll, and 20 ms. A caller that stays for 50 ms is an ordinary one again.

Longer eras for such a client would let one reader hold up reuse for all. A thread of the library's own would have to resume the caller's tasks, or copy their requests.

**Cost.** For such a caller, and no other, `poll` is busy for up to 20 ms. It does not sleep, but it spends that time even if a node is silent. The first call still waits for two polls.
A call must get through in a few such stays, so it can still fail on a link of several milliseconds that is polled only once a second. A tester later saw that through relays, on a crowded host:
3 of 53 creates failed at ticks of 100 ms, and 12 of 15 at 1 s. It is the [distant client](distant-client.md) in another form.

**Tests.** `ClientTest.ACallerThatPollsRarely*`, and `tests/client/poll_pace_test.cc`. The simulator cannot show it, since its clock stands still during a poll.

**A second reading** asked whether a client that is only stopped or starved is taken for one that polls rarely. It would have to be held up outside `poll` and `wait`, just after another stop. Shells with a
deadline of 0.5 s were stopped for 0.7 s after every 30 ms, about 1,300 times in all, and gave no error in 1.4 million lookups.
