# What the sweep costs

**The problem.** The sweep read six words of every slot of each home that had changed: 785 KB for a home of 1 MiB, however empty. It sized its reads by a round trip that they inflated.
On eight nodes of 1 GiB with links of 1 Gbit/s it filled the janitors' links, and two gateways got half of 6,000 calls a second. On 64 machines a janitor's machine took in twice as much as the others.

## Options

| | for | against |
| --- | --- | --- |
| A budget alone | Ten lines. | A pass over 2,700 homes is 2.1 GB, so a dead client's slots would take minutes to come back on an idle cluster. |
| Clients register, and only a dead one's homes are swept | The cost follows the failures. | It needs to know who is dead. And living clients drop work too, when they are late. |
| A log of changes in each home | Exact. | An append is a CAS, and so one more race and round trip. |
| **A note for each stripe of 32 slots, and a budget** | A blind write, in a chain that is sent anyway. | 0.4% of the slots. At Harlow's rate every stripe changes within seconds, and only the budget helps. |

Stripes of 16 slots cost the same at 15 changes between two visits, and twice as much for fewer.

## An update gets no dearer

A note is 12 bytes. To add one to every CAS would have cost 2%. But the CAS that links or unlinks a node needs none: that node is unaccounted for until the CAS is decided, and its claim or mark
has been noted. Those CASes now write nothing, where each wrote the home's note on both copies. An insert and its cancel together write eight notes, as before.

## The budget

The sweep may take 12 MB/s while anybody trades, and 48 at rest, or if pages are running out or a mass cancel has left much. On one host it may take 16 times that. It is charged by estimates for each step, since a
client that stands in has traffic of its own. That covers the survey of the index's pages and the lifting of abandoned fans. A search for a slot is charged once, however long it is. There is no budget while memory is full.

A visit reads only its share of a home's open stripes. So a pass still comes to every home's fans in about half a minute on 64 machines, by estimate, though its turn through all slots then takes minutes.

The sweep's own retirements are changes too, and would keep an idle cluster on the smaller budget. So it leaves out the homes that it has just tidied when it judges whether anybody trades.

## Eras

Each era takes about 160 bytes for every home. An era now lasts at least 20 µs for each, which is 8 MB/s, and four times as long on an idle cluster. That changes nothing below 2,500 homes.
This cost still follows the size of memory, up to that budget. Raising the minimum era only where something has changed would hold up the safe era, for which fans wait.

## Measurements

Eight nodes of 1 GiB on links of 1 Gbit/s, with two gateways that make 6,000 calls a second on 4,000 lists. One run, on three cores of a crowded host, and with packed messages:

| | calls a second | longest wait | into a janitor's machine |
| --- | --- | --- | --- |
| before | about 3,000 | 0.5 s | all that the link takes |
| now | 6,000 | 21 ms | 2 to 3 MB/s, and 1 into the other's |

Five seconds after both gateways were killed there, no slot awaited reuse. An update of `bench/cost.py` takes 0.05% more bytes and 0.6% more instructions. Nothing was measured on separate machines.
