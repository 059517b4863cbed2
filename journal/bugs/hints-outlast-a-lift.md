# A slow janitor spent every lift's deadline on hints

**How it showed.** The narrow simulator's seed 1707989691000001012, at b741fc1, still had a fan a minute after the trouble. With a longer wait it was lifted after 101 s.

**Cause.** A lift first gives hints to the fan's entries. That gives up after three tries without progress, but it counted them within one attempt. This janitor's tries took longer than an era,
so each attempt expired first, and the next began to count anew. That used up the deadline, which ended the lift too, and held up the whole sweep meanwhile.
Our first guess, that reading the entries outlasted an era, was wrong.

**Fix.** After three expiries without progress the remaining entries get no hints. Searches restore those. That schedule then lifts its fan after 18 s.

**Test.** `FanReuse.FanIsLiftedThough*`.
A second reader found no defect, and noted that one try which outlasts the whole deadline would still end the lift. The long checks from outside ran before this change.
