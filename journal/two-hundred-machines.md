# All of Harlow's floor on 200 machines

**The question, which only separate machines can answer.** Does 0.3.0 hold all of `harlow.toml`, 2M updates and 10M walked entries a second, on 200 machines: once plain, and once while one machine freezes and another dies at full load?
One machine of 32 cores does under half of that rate, and has neither a slow link nor a second hop. [32 and 64 machines](where-the-time-goes.md#32-and-64-machines-with-the-program-as-it-ships) held their share.
But the fill, etcd's load and the heat of the busiest lists grow with the size, and 0.2.0 [never got as far as trading](where-the-time-goes.md#200-machines) on 200. So no smaller cluster answers it.

We will record the errors, the p99, the walks, the longest wait and any wrong answer of every run, with the floor's traffic and counting unchanged.

## Is it the size, or the code?

**The question.** A step took 69 to 83 ms on 200 machines. An earlier build of 0.3.0 took 14 to 19 on 32, on hosts that stole nearly as much. Has the code become slower on a real network since, or is it the size?
One machine has no such network, and 32 is the smallest size with figures to compare.
