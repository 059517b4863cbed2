# Fills at a busy front

**The problem.** A fill is `first` and then a cancel of what that has shown. On the busiest list it took 8.6 round trips at 5597d8c1, and 7.2 with [the first peek](least-update.md), which gave up at stones.
There about twenty fills arrive in each round trip, and an entry goes in three. So nearly every fill loses, and the cost of losing is what counts.

All figures are from [the tunnel](wind-tunnel.md), with `--busiest 1 --round-trip-ms 20 --ramp-s 2 warmup_seconds=4 seconds=3 --trace` and one seed. Each row is on top of the one before.

| | a fill's round trips | to find the entry | to race for it | to prove it absent | slow fills, of about 6,900 |
| --- | --- | --- | --- | --- | --- |
| The first peek | 7.2 | 2.9 | 0.9 | 3.3 | 768 |
| `first` follows stones and reads ahead; a loser glances at the predecessor | 6.9 | 2.4 | 4.0 | 0.5 | 1,324 |
| A reservation shows in the link | 4.7 | 2.9 | 1.5 | 0.3 | 92 |

That seed was a kind one. These are a fill's round trips, as mean / p99, with others. *Rough* is `--round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40 warmup_seconds=0 seconds=3`.

| | calm, seed 2, 2 s | rough, seed 21 | rough, seed 22 |
| --- | --- | --- | --- |
| The first peek | 8.0 / 18 | 6.9 / 20 | 8.8 / 19 |
| A peek gives up after 5 reads, and remembers 16 fans and the next one | 7.2 / 21 | | |
| After 12, without the next fan | 4.7 / 10 | 8.4 / 17 | 10.2 / 21 |
| It also unlinks the marked entries that it has passed, and a loser searches on from the predecessor (chosen) | 4.9 / 9 | 6.0 / 12 | 6.1 / 12 |

Remembering the next fan and reading 16 entries ahead gave 4.7 / 8 in the calm scene, but an eighth more bytes for every update, and was left out.
In the rough scenes the failed updates were 26, 3 and 0 with the first peek, and 23, 19 and 3 with the third row (seeds 21 to 23); 19 and 11 with the last. Seed 11 had 21 with the first peek, and 110 and 121 with two forms between it and the last. We did not look at which calls failed.

## What we chose

1. **One way to the front.** `first` uses the `Front` of `take`. That reads the fans of the last call with the head, and among stones it reads the next eight entries at once. It finishes only a link that it needs.
2. **A loser needs no search (H17).** The read of the predecessor's link shares the round trip of the reservation.
3. **A reservation shows (K3).** It takes one bit from the version.

4. **Readers keep the front clean.** A winner unlinks at once only if its entry follows the predecessor directly. One late unlink therefore made the next late too, and every fill paid a round trip for each marked entry.

## The wrong guess

We expected the second row to end at four. But the searches had kept the rivals apart. Once all knew the entry at once, each newcomer took the last reservation for an ordinary link and reserved again, before the winner's mark could land.
Only the eighth overtaking ended that, by an anonymous mark. A rival has to see the reservation *before* its first CAS, and no word but the link is read on both copies.

Finding the entry grew dearer in the last row because the front now moves faster, so a client's memory of it is older.

## What it costs

- Versions have 21 bits, so the guard against wrapping (E5) runs twice as often: once in 262,144 changes of one link.
- A reservation whose author has died costs the next remover three or four round trips. A cancel by handle does not wait for one that it merely finds, since it seldom has rivals.

## What stays

`Search::leave_stone` looked replaced, and was deleted. Its story showed that it is not: behind a long chain of fans a peek gives up, and the cancels then search.

## Takes at such a front

`gateways.takes=1 gateways.fills=0.0003` in the calm scene gives only some forty takes. They took 10.2 round trips, and 13.7 and 23.3 in two runs once takes could lay [an ambush](bugs/takes-behind-cancels.md), which rival takers then did too.
So lost races now count for less towards one. That was not measured again. Takes cannot replace the floor's fills on its busiest lists: a front gives one entry in about three round trips, and the fills ask for twenty in each.

## Replaces among stones

They took 5.1 round trips in the calm scene, nearly all in a search for an entry that their own client had just written. Such an entry is now read directly. Elsewhere the search stays: it is as quick, and finds the leaf and the predecessor too.
