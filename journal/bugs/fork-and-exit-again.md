# A forked child could still hang, and an exit could still crash

**How it showed.** The testers of [the fix for forks](forked-child-hangs.md) and of [that for exits](exit-during-a-handshake.md) listed what those had left (K33 to K35, K90).

**Causes and fixes.**

- A child could inherit the lock of glibc's resolver. Both places that look names up now use `addresses_of`. In a child that was forked while a thread was in there, it asks `getent`.
- A `fork()` in a signal's handler waited for the `NoFork` that it had interrupted. Each hold now bears its thread's name.
- OpenSSL takes a global lock as a thread ends. That step is now made earlier, under a `NoFork`.
- The transport only asked whether OpenSSL was running, and then called it. It now holds an `OpenSslUse`, as the directory does.
- OpenSSL ended before a global client. If farlist is the first to start it, it now registers no clean-up at exit.

**Cost.** In such a program OpenSSL's globals are not freed at exit, unless it calls `OPENSSL_cleanup`. Such a child starts a process for each lookup. At most 64 threads of a process encrypt at one moment.

**What remains.** A program that starts OpenSSL itself, after its global client was made, keeps the clean-up, and nothing can unregister that.
Locks that the application's own calls of OpenSSL or of the resolver hold at a fork are not farlist's to guard.

**Tests.** `test_a_child_can_connect_though_a_thread_*` and `GlobalClientOnTcp.ReachesTheNodesAfterMain` were expected failures. `NoFork.*` and `Tls.ProcessMayExitWhile*` failed before.
