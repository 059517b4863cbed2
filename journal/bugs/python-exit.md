# Python aborted at exit while a daemon thread was dropping a client

**How it showed.** Four daemon threads connected, read and let their clients go, again and again, and the main thread ended. Of 40 runs, 8 died of SIGABRT, after
"terminate called without an active exception".

**Cause.** A client's destructor settles, and releases the GIL for that. If the interpreter has begun to shut down when a daemon thread asks for the GIL again, Python ends the thread by unwinding its
stack. The unwinding reached `~Connection`, which like every destructor may not throw.

**Fix.** The unwinding is caught where the GIL is asked for, and the thread sleeps until the process ends. It holds no lock there.

**Cost.** None.

**Test.** `test_a_program_ends_cleanly_while_its_daemon_threads_drop_their_clients`, in `tests/system/test_python.py`.
