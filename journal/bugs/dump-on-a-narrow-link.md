# A dump over a narrow link failed, or left out sound lists

**How it showed.** A tester of the operator's tools dumped an idle and healthy cluster of 128 lists from behind a link of 20 to 100 Mbit/s. `dump` failed, and `dump --partial`
saved as few as 34 lists and called the others out of reach. A shell on the same link could walk them all.

**Cause.** A dump walks 16 lists at once, or 128 if it is partial. Their batches were more than such a link carries in a deadline, so some walks got nothing, and the first
`unavailable` was final.

**Fix.** If a walk was `unavailable` while others were open, the unfinished lists go on from where they were, eight times fewer at once, and in the end one by one. Each such pass has a new
client, which rids the link of the replies that were still to come. A partial dump first probes each of those lists, to tell the ones that really are out of reach.

**Cost.** Where several lists really are out of reach, a dump takes up to a dozen deadlines and three connections longer to say so.

**What remains.** A program of one's own that keeps many long scans open on such a link gets `unavailable` for some, and has to ask again.

**Test.** `test_a_dump_over_a_narrow_link_is_whole`. Without the fix 7 of 32 lists were missing.

**A tester of the fix** found that a partial dump then took 2.5 s for each long list that really was out of reach, since its next entry could be read. So a narrow pass now ends once its failures
outnumber its successes by as many as it reads at once. The probe reads 64 entries, and only puts the lists that fail it last. `test_lists_that_are_out_of_reach_*` failed without that.
If many lists are out of reach *and* the link is narrow, some sound ones could still be left out (K22).

**A tester of that** found that lists which were *lost* counted as such failures, although they take no deadline. After a loss, a partial dump over 5 Mbit/s saved 11 of 46 sound lists.
Only lists that are `unavailable` count now. `test_lost_lists_do_not_make_a_dump_*` failed without that.

**K22** was found by reading, and staged with homes that have a copy in sight and cannot serve, so that they are not written off. A narrow pass gave up after a few of their lists, and the dump ended if that pass had got nowhere.
It now goes on until each list that is left has failed alone, or without waiting. That costs a deadline for each such list, and a look at the homes for every two.
`test_lists_that_wait_in_vain_*` failed in one of two runs before. It depends on the order of the lists.

**That did not mend K22.** The test still failed in two runs of three, in which the distant dump lacked 7 of 21 and 2 of 28 sound lists. The cause is not known, and there are two untried guesses.
`has_failed_by_itself` stays set after any quick failure, even one that a clogged link has caused. And `homes_out_of_reach` looks through the same link, so it may have sound homes written off.
