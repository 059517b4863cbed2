# 1,000 nodes on TCP with etcd

**The question.** Do 1,000 nodes start, trade and survive a death on one machine, as deployed, and what gives out first?

**They do, at a hundredth of the rate that [shared memory](release-figures.md) is given. Processor time runs short first.**

This is the only run: `bench/many_nodes.py` with its defaults and 0.3.0, on 32 idle vCPUs of an EPYC. It has 200 machines of five nodes with 4 MiB each, 8 gateways, 2 checkers and 200 lists. The busiest machine is killed after 4 s of 10.

| phase | seconds | cores of the nodes | of etcd | of the janitors |
| --- | --- | --- | --- | --- |
| `up` | 20 | 12.2 | 8.0 | 0.0 |
| no client, straight after that | 5 | 14.2 | 5.2 | 0.5 |
| `floor`, with its filling and its check | 39 | 21.1 | 4.1 | 0.4 |

It did 2,037 updates and 1,992 entries a second, as offered, with no error and no wrong answer. The median wait was 20 ms, the p99 182 and the longest 1,045.

- **Without a client the cluster takes 20 of the 32 cores.** That is 14 ms of each second for a node, and 5 more in etcd. With 2,000 updates a second it takes 26, and the clients come on top.
  So the machine would be full at about 1,600 idle nodes, if the cost of each stays the same.
- **etcd is next.** Its five cores would also be needed where each node has a machine of its own. [An idle node makes about 20 reads a second there](filling-at-scale.md#our-wrong-guess).
- The logs had 992 warnings that a node answers nothing, since too few of its witnesses answer it. That is about one for each node, so probably at its start. Their times were not kept.
  There were also 15 of a process that had ended, and 10 of a broken connection.

The rate was not raised until calls failed, and no profile was taken. So "first" is read from these shares, and was not seen as a failure.
