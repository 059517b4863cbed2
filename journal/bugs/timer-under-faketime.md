# A call never ended after the wall clock was faked

**How it showed.** `tests/outside/check.py --namespaces --seed 804287327` failed in CI, and in five runs of five afterwards. All 27 faults passed, and then one trader did not end.
Its day trader slept on the client's descriptor, with a `create` open. Its machine's clock had been set back an hour.

**Cause.** `Alarm` set its timerfd to an absolute time of the monotonic clock. libfaketime 0.9.10 takes every absolute timer for one of the wall clock, and shifts it, even with `FAKETIME_DONT_FAKE_MONOTONIC`.
`/proc/PID/fdinfo` showed 3,590 s left on the timer. With the clock 400 days ahead, the timer was not set at all.
Replies still woke the loop, so it hung only once a call had nothing but a timer to wait for. A real jump of the clock does not move a monotonic timer, so only programs under libfaketime were struck.

**Fix.** The timer is set to a span, at the same cost. The fault and its limits are unchanged.

**Test.** `alarm_test_with_wall_clock*` run the alarm's tests under both offsets. Both hung before.
