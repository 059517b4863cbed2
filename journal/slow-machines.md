# Slow machines among hundreds

**The question, which only separate machines can answer.** On 200 machines [all of `harlow.toml`](spines.md#on-separate-machines) had 0.6% to 2% errors, and an insert took 9.5 round trips.
The wind tunnel gives 5.6 to 6.5 for lists of every rank at the same round trip. Which of these makes the difference: the second hop, a relay's fixed patience of 100 ms, the admission, or the supply of fans?
The patience can be tried on 64 machines, where one run in three had false suspicions. The others show only at the full load, which needs the cores of 200.
