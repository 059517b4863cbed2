# Signposts

*Signposts are gone. [counted-crowds](counted-crowds.md) has what replaced them.*

**The problem.** From a cold start, most failed inserts had [passed a chain of small fans](crowds.md#what-still-fails-from-a-cold-start) that have no hints. A slow machine has time for twenty round trips, and such a chain took more.

**In the wind tunnel the median run now has 6 errors in place of 19. Rare slumps remain, so the sum of all runs is no smaller, and the limit of one in 100,000 is still missed. Machines showed neither gain nor loss.**

## Options

| option | why not, or why |
| --- | --- |
| Hints in the tree | Not built. A crowd lays hundreds of such fans, and splits already make the tree slow just then: some lookups took 8 to 17 round trips. |
| Each client remembers the fans that it has passed | Not built. Its first search is the one that fails. |
| Skip pointers in a fan's header | Not built. A late search meets the fans in the order of their keys, and the first of them was laid before it could know the others. |
| **A hash table of words that anybody overwrites** | Kept. A write needs no reply, and nothing splits or is erased. It takes a 128th of the memory, from the pages. |

A scout reads it in the background, so no call waits for one more home, or fails with it.

## In the tunnel

*Cold* is `--busiest 1 --round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40`, without checkers or warm-up. Both programs had the same fresh seeds. No run had a wrong answer.

| | f4ec01a | a38a5c5 |
| --- | --- | --- |
| cold for 5 s, 32 seeds: the median run's errors, of 540,000 updates | 19 | **6** |
| runs with at most one in 100,000 | 4 | **15** |
| the three worst runs | 93, 135, 500 | 79, **401, 758** |
| messages; bytes an update | 12.0; 3,790 | 12.6; 3,930 |
| the ten instruments, cold for 6 s: errors, of 3.8M | 93, 134, 122 | 106, 110, 80 |
| the busiest list, warm, at 20 ms for 16 s: errors | 0, 0 | 0, **1** |
| its p99 in round trips; KB an update | 12, 13; 3.8, 4.0 | 12, 12; 4.0, 3.9 |

The warm runs are of an earlier commit, with the rules below switched off. A search then sent at most 12 scouts, which the longest used up. With 48, the worst run had 625 errors and the third worst still 79.

## What failed

[A patch](patches/signpost-switches.patch), for f4ec01a, has a switch for each of these. Single runs differ by a factor of a hundred, so six or eight seeds tell little.

- **Offering a fan sooner within a slice,** after one loss if the insert is late or its price is pressed. From a cold start that cut the inserts of 20 round trips or more from 26,400 to 5,500, and we committed it.
  Then the warm list had 1,677 and 71 errors, and took 5.6 KB an update. We guess that the many nested fans are lifted too slowly. Runs of 4 s had been too short to show it.
- Sending a scout as a search at a hot price begins cost 0.9 messages an update, for no clear gain.
- No gain showed from a signpost for a price's last fan, from heeding a glance among marked entries, or from foreseeing crowds in closed gaps.
- [Cancels that share an answer](patches/shared-cancels.patch) cut the failed fills of eight runs from 37 to 3. But the simulator refused them, since such a cancel takes effect before the one ahead of it has returned (O1).
  A cancel now leaves its last stone as a hint for the next instead. That gave 13 beside the earlier fans, and 19 without them. Cancels that ask for a doubt, as the shell's do, leave none.

## A spine that lasted 16 s

`HotSpot*OnePrice` had always exceeded its limit with a rare seed, and one of those was now the first. A paver that misjudges a price lays too coarse a spine. It keeps that short by setting most of its stones back into the past.
Keys that have just begun from zero have no past, so all 120 stones lay ahead. Such a spine now has narrower slices. Over 150 seeds the worst mean fell from 5.8 round trips to 4.4, measured beside the earlier fans.

## Second readers

They found that the layout's version had not been raised, although the fans have moved. And a remembered stone could lead into a lost home, which would have made an intact list answer `lost`. Both are mended, and neither has a test.
Seven runs of the real programs with faults, three of them with forged stones, had no wrong answer or leak.

## Machines

**The question, which only separate machines can answer.** Scouts send more messages, which cost nothing in the tunnel. On 64 machines, do the ten busiest instruments and the share gain by them, or lose?

**These machines could not tell.** In every run some lost 1.5 to 2.8 of their four cores to their hosts, and the errors follow the round trip, which had been 12 to 32 ms on earlier sets.
Nodes had 512 MiB, and runs lasted 20 s. *Sooner* has the rejected rule too. Four machines were exchanged after the first pair. No run had a wrong answer.

| | errors, of 13M | p99, s | entries/s | loaded round trip, ms | messages an update |
| --- | --- | --- | --- | --- | --- |
| the ten, f4ec01a | 717,338 | 2.2 | 1.8M | 58 | 7.8 |
| sooner | 2,130,360 | 2.7 | 1.1M | 77 | 9.1 |
| sooner | 44,749 | 1.6 | 2.4M | 62 | 6.5 |
| f4ec01a | 91,366 | 1.9 | 1.9M | 55 | 6.6 |
| a38a5c5 | 34,729 | 1.3 | 2.5M | 55 | 6.4 |
| f4ec01a | 425,870 | 2.4 | 1.4M | 77 | 6.9 |
| a38a5c5 | 545,226 | 2.4 | 1.2M | 77 | 7.1 |
| the share, a38a5c5 | 151,238 | 2.0 | 1.4M | 50 | 4.3 |
| f4ec01a | 99,951 | 1.7 | 1.8M | 47 | 4.5 |

Two runs before these, one of each program, never traded. A client's `connect` failed because too few of the council had answered within 1.5 s. The one whose log we read was losing 2.5 cores just then.

## What is left

**The slumps have another cause.** In the worst run the best price moved twice in quick succession. Inserts at the first new price find nothing of their own price, neither hint nor signpost.
They start from the better price, and chase its growing end, where they lose to its crowd. They need a start behind that crowd, such as a stone at the very beginning of each new price.

In its first four round trips or so a client does not know how fast keys advance, and so sends no scouts. And a slow machine still loses up to ten races in a row at quiet prices.
