# What limits TCP with etcd flat out: desks, and votes in bulk

**The problem.** Flat out, 16 gateways and 8 nodes do 0.9M updates a second on 32 cores, where shared memory gives 3.9M. The aim was 1.6M, and **it was missed: the changes below give about 1.2M.**

## The roofline

An update is 2.2 KB and 170 verbs. Each gateway sends a wave about every 1.2 ms, so a node is visited 13,000 times a second, with 20 KB each time.

| | µs for an update | the most, in M/s | how we know |
| --- | --- | --- | --- |
| a gateway's own code, with 64 calls begun | 4.1 | 3.9 | shared memory |
| the same with 1,024 begun, whose frames do not fit its cache | 7.4 | 2.2 | [admission](admission.md) |
| and its cipher, copies and system calls | about 11 | **1.45** | they had 30% of a gateway's profile |
| the median node's thread, in a visit of 45 µs | 4.3 | 1.9 | its busy time |
| the busiest node's | 7 | 1.15 to 1.5 | the same, with and without [holds](held-replies.md) |
| the votes, at 10,000 batches a second from each node | | | up to 8 cores, and 16 threads that poll |

So both ends are near their limits at once. A gateway needs a round trip of under 0.4 ms to keep few calls begun, but such short waves would cost it a third of its time in system calls, and the nodes more.
Twice the rate therefore needs fewer bytes and smaller frames for each call. No arrangement of threads gives it.

## The options

Thousands of updates a second, on 32 cores of an AMD EPYC. Each column is one pass, in runs of 2 s. The switches are in [the patch](patches/wire-switches.patch).
Only the first series had its histories checked. The others read the floor's progress, and ended it there.

| first series | | | | p99, ms |
| --- | --- | --- | --- | --- |
| 5597d8c1 | 732 | 880 | 935 | 69, 58, 55 |
| as it was | 1,085 | 1,135 | 994 | 61, 53, 75 |
| **batches 0.4 ms apart, and threads for votes that sleep** | 1,271 | 1,210 | 1,261 | **45, 46, 47** |
| desks from a load of 0.75, which poll | 951 | 1,076 | 1,013 | 70, 60, 61 |
| those, and batches 0.4 ms apart | 1,079 | 1,070 | 1,119 | 62, 58, 60 |
| and spare threads sleep | 1,092 | 1,057 | 1,108 | 65, 64, 66 |
| the last, and no thread of a node polls | 1,142 | 1,120 | 1,101 | 60, 62, 63 |
| the last but one, with waves of 0.5 ms | 968 | 988 | 980 | 67, 69, 67 |
| and of 2.5 ms | 929 | 969 | 1,056 | 59, 62, 59 |

| third series | | | |
| --- | --- | --- | --- |
| as it was | 925 | 915 | 1,138 |
| **votes in bulk** | 1,015 | 1,078 | 1,316 |
| **and desks from a load of 0.9** | 1,058 | 1,210 | 1,323 |
| votes in bulk, and at most 384 calls begun | 932 | 1,102 | 1,220 |
| the same with batches 0.15 ms apart, not 0.3 | 969 | 1,125 | 1,087 |
| the same with at most 224 begun | 872 | 1,005 | 1,198 |
| at most 384, and desks | 982 | 1,174 | 1,265 |
| those, and a long turn sends after every 64 steps | 1,021 | 1,163 | 1,107 |

The second series had a starved host, and its runs differ by a factor of two. In its quietest pass the first two rows above gave 943 and 1,082, and sends within a turn 785.

- **Votes in bulk gain about 15% in every pass, and take a quarter off the p99.** The worse p99 since [cheap votes](cheap-votes.md) was indeed theirs. Sixteen threads that poll look busy to the kernel, so we suppose that they end up on the gateways' cores.
  A node now counts its verbs. From 8M a second on, its batches are 0.3 ms apart, and its keeper and vote desk sleep. The runs had 4M. It was doubled so that one busy client of three nodes stays below it.
  This does not mend a calm load on a starved host, where the threads still poll.
- **Desks gain about 5% here,** where the nodes' loads are nearly even. **Opened early they lost 12%.** A thread's load is elastic: one that is 75% busy only serves fewer messages in each visit, and more threads make it worse.
  They were kept since they should also lift the limit of one hot node, which was not measured, and the vote desk became one of them. The verbs take turns under one mutex, so a fifth desk would only wait.
- **Fewer begun calls gain nothing.** The waves still end at their deadline, since one node of eight is always late, and the gateways then idle.
- **Sending within a long turn loses.** It overlaps the gateway with the nodes, but the nodes pay for the further visits.
- **Records sealed without libssl** were not tried again. libssl itself has 2% of the samples, and libcrypto 12%.

**A wrong guess.** The first series showed nodes that were half idle, so we blamed the gateways and built the last two options. Those samples were mostly from the floor's check, which takes ten times as long as such a run.

## What is left

- Offered 1M updates and 5M entries a second, it does 0.87M to 1.0M and 0.3M to 0.6M, with errors. A checker has one walk open, so its rate is that of its round trips. Votes in bulk lengthen those: in one noisy pair, walks lost a fifth by them.
- At 50,000 updates a second, batches 40 or 170 µs apart were no better than 100: medians of 1,065, 918 and 934 µs at 170, against 1,081, 852 and 786. Threads that slept once a yield had taken 0.1 ms were worse by half.
- A relay has one thread, whatever its load. [Parcels](parcels.md) make its work smaller.
