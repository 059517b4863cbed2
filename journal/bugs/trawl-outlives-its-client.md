# A task that was destroyed after its client wrote into freed memory

**How it showed.** A tester of the clients began a walk on the last machine, over a run of marked entries, and gave it up. The program destroyed its client and then the task, as `task.h` allows.
In 2 of 40 runs a byte of the program's own data changed.

**Cause.** The task held a trawl, whose destructor counted down a word of the client.

**Fix.** The trawls share that count with the client. The tester found no other destructor of a task's frame that touches the client.

**Cost.** One allocation for each client.

**Test.** `MarkedRun.TaskThatTrawlsMayOutliveItsClient`. It needs a sanitizer to fail, and valgrind convicted it without the fix. The tester's case then changed no data in 80 runs.
