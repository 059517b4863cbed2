# A process crashed as it detached a thread that was just ending

**How it showed.** One checker of a floor on 200 machines died of SIGSEGV within `pthread_detach`, as it looked up a node's name.

**Cause.** glibc marks a thread as detached, and then reads its descriptor once more. If the thread ends between the two, it frees its own stack, which holds the descriptor.
A lookup is over in microseconds, and those machines often lose their cores for longer. This is read from the backtrace. The crash itself was not repeated.

**Fix.** A thread of `start_detached` waits for that before it ends. The directory's thread is detached under a mutex that it needs to end.

**Cost.** None.

**Test.** `Thread.DoesNotEndWhileItIsBeingDetached`, which delays `pthread_detach`.
