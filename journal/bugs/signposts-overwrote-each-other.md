# A fan's signposts overwrote each other

**Found by.** A story, told with other seeds.

**How it showed.** With about one seed in seven, a search followed a whole chain instead of a signpost.

**Cause.** Each span of a fan had a word of the table drawn by a hash, so two could get the same.

**Fix.** Adjacent spans get adjacent words.

**Cost.** None.

**Test.** `Signposts.LeadASearchPastAChainWithoutHints`, with the seeds 2, 4 and 8.
