# Errands: a node in bulk votes on the thread that polls anyway

**The problem.** Flat out on TCP with etcd, 16 gateways and 8 nodes do about 1.1M updates a second on 32 cores, and the aim is twice the 0.74M of 5597d8c1. **The change gains about an eighth, and the aim is still missed.**

## Where the cores go

One profile of 2 s, at 0.96M updates a second, by the kernel's counters and perf. The machine is an AMD EPYC whose 32 virtual cores are about 16 real ones: all of them together encrypt only 21 times as much as one.

| | cores | µs an update | of its samples |
| --- | --- | --- | --- |
| 16 gateways | 13.8 | 14.4 | their own code 64%, the kernel 17%, TLS 10%, libc 8% |
| the nodes' front and back desks | 8.6 | 9.0 | the kernel 44%, the verbs 14%, TLS 17%, copies 6%; a quarter of the front desks' is polling |
| **the keepers and vote desks** | **6.2** | **6.5** | the kernel 68%, TLS 15% |
| etcd and the janitors | 1.3 | 1.4 | |

So the machine is full, and what counts is the sum. Four gateways alone take 8.5 µs for an update, and sixteen take 14.4, since each then shares a real core. [The earlier roofline](desks.md#the-roofline) left that out.
The votes' threads slept, as that page advised. A batch then costs about 260 µs, most of it in waking five threads, where its eight sends and receives need about 70.

**The limit.** With gateways at 8.5 µs, desks at 4.3 and votes at 1, an update takes 14 µs of a core that it has to itself. The machine has about 21 such cores, so **1.5M a second is the most** that this client can do here.
Twice the old rate is just that. It needs a cheaper call, and no arrangement of threads gives it.

## The options

The switches of [the patch](patches/wire-knobs.patch) changed at random every 0.45 s within one run, and a regression gave each one's effect. **The host withheld seven cores,** so the noise is about 15% and only the signs count.
The first column is from 69 fully random trials. The second adds 62 that favoured the better levels.

| flat out | gain in rate, % | |
| --- | --- | --- |
| **batches 0.6 ms apart, not 0.3** | 52 | 19 |
| 1.2 ms apart | 52 | 14 |
| **the front desk runs the keeper and the vote desk** | 38 | 11 |
| only the keeper | 0 | 7 |
| a node pauses 2 µs between polls, for its core's sibling | 37 | 10 |
| a client does | -14 | -12 |
| only three witnesses of four are asked at first | 9 | 1 |
| no back desks | -14 | -3 |
| waves of 0.5 ms; of 2 ms | -68; -21 | -17; -7 |
| at most 512 calls begun | -31 | -16 |

The two in bold were kept, and were then timed together against their parent, alternately:

| cores stolen: before, after | flat out, thousand updates a second | its p99, ms | offered 1M and 5M entries: updates; entries; errors, in thousands |
| --- | --- | --- | --- |
| 7.6, 6.8 | 378, 547 | 222, 126 | 386, 759; 224, 587; 1,028, 404 |
| 4.4, 1.2 | 590, 953 | 112, 64 | 781, 682; 736, 465; 312, 515 |
| **0, 0** | **1,114, 1,254** | **68, 47** | 941, 982; 793, 849; 96, 64 |

Only the last pair had a quiet host. The stolen cores are those of the runs flat out. In the mixed ones they were 6.4, 1.3; 0.6, 1.7; and none.

[Sealing records without libssl](patches/own-records.patch) halves the cost of a short one. Sealing and opening took 0.69, 0.85, 1.4 and 6.8 µs for 64, 512, 2,048 and 16,000 bytes, against 1.39, 1.61, 2.2 and 8.7.
That is 3% of an update flat out and 5% of a lone call, which does not pay for a record layer of our own. The patch is tested against libssl as a peer, and not fuzzed.

## What stands in the way

- **Walks on the mix.** A checker has one walk open, and gets about 530 entries a round trip. Beside 10,000 updates a second four checkers reach 3.4M entries, at a round trip of 0.5 ms. Beside 500,000 it is 2.7 ms, and they reach 0.8M.
  So 3M beside 1M updates needs several times as many entries in a round trip. Windows of 131,072 and eager walks gave no clear gain in the noisy run.
- **A lone call** took 336 µs against 655, and calm trading 0.9 ms against 2.5, with p99s of 4.4 and 9.0. Those are single runs of the parent. A hold is seven sends and four receives in a row, and nothing here shortens that.
- Between machines a desk never polls, so none of this applies there.
