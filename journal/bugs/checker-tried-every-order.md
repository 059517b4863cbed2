# The history's checker tried every order of updates that change nothing

**What happened.** CI's narrow simulator reported that seed 3443899718000042519 "never ended". The schedule had ended, and its answers were right.
The checker then spent 57 s on them, and the limit is 60.

**Cause.** Eleven batches were open at once, and each had found one key absent and left it so. The checker lets a find take effect as soon as it fits, since waiting gains it nothing.
These steps counted as changes, so it kept all 2,048 subsets of them. It compared each with all the others, and did so again for every span that the check of atomicity tried.

**Fix.** A step that leaves the value which it demands is treated as a find. That excuses no history, since it only picks one of the orders that were tried before. The seed now takes 0.2 s.
`Linearizability.TakesManyUpdatesThatChangeNothing` has 60 such steps. A campaign also names each seed that takes over 2 s, so that the next such cause shows long before it fails a run.
