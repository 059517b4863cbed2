# The baseline

Commit **1a85c77** is the first whole version: a mirrored Harris/Michael list whose every search
starts at the head. It was run alternately with b29aa75, three times each with fresh seeds, on an idle
machine with 32 vCPUs of an AMD EPYC. Cells are medians, with the worst run in brackets. Neither version
had a violation, an error or a leaked slot.

| workload | figure | baseline | b29aa75 |
| --- | --- | --- | --- |
| lone.toml, 50,000 entries, 6 s | updates/s | 24 (23) | 73,700 (71,200) |
| | round trips an insert | 25,484 (25,727) | 4.02 (4.03) |
| | round trips a cancel | 2,931 (3,296) | 3.11 (3.11) |
| | insert p99 | 149 ms (155) | 30 µs (32) |
| reduced packed.toml, 100k updates/s and 500k entries/s | p50 | 40 µs (43) | 16 µs (17) |
| | p99 | 4,096 µs (4,325) | 72 µs (467) |
| | round trips an insert | 109 (109) | 4.49 (4.50) |
| | messages an update | 141 (145) | 10.7 (10.7) |
| | entries a round trip | 1 | 20 (20) |
| reduced packed.toml, flat out, no checkers | updates/s | 364k (335k) | 3.53M (3.42M) |
| | p99 | 42 ms (47) | 0.97 ms (0.99) |

The reduced packed.toml has `books.deepest=1000`, `seconds=3` and `warmup_seconds=1`; lone.toml had
`warmup_seconds=0.5`. A baseline run of lone.toml is only about 140 updates, so its p99 is its longest.

Filling 50,000 entries in random order from the head would take some 600 million hops. So the
baseline's floor, but not its list, had two lines changed, in `Gateway::fill_books`: it sorts the
resting orders by falling key, and enters one at a time. `bench/figures.py` was copied in from b29aa75.

An insert costs half the list, as expected. A cancel costs about a tenth of that, which fits the tenth
of cancels that have no handle. That is what the index of hints had to remove.
