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

**That did not mend K22.** The test still failed in two runs of three, in which the distant dump lacked 7 of 21 and 2 of 28 sound lists.

## The cause of K22, and its fix

A trace of every call showed that the dump judged a list by *how* it had failed, and that no such sign was sound.

- A quick failure counted as final. But a home with one copy left still gives index pages. If the clogged link made its node seem silent, a sound list failed at once, since that home was written off.
  The one list that the traced run lacked had failed so quickly, alone, and just after it had got on. The homes were not traced, so that step is argued from the code.
- The first guess was right too: the mark stayed set, and the dump could end while such a list had had no further try.
- Narrower passes had *longer* batches. So a list could clog the link by itself, and fail alone.
- The second guess was not seen. The observer erred the other way: it missed the homes that had a copy in sight, so each of their lists took a deadline.

**Fix.** The dump now asks each home for one word, with a client that does nothing else, and writes off those that do not serve (`dump/reach.h`). It gives up a list in only two cases:

1. The list meets such a home even without its index, and that home still does not serve at the next look. Without the index a walk reads only what links lead to, so load cannot cause this.
2. It gets nowhere as the first and only list of a new client, with a batch of 64 entries. A list that its writers outrun is given up once that happens to it alone.

After the first pass, batches begin at 64 entries and double. A reading takes a hint to its last entry along, or without the index it would search from the head in each pass. The probe of every list is gone.

**Two more causes** showed at 400 kbit/s.

- The search of all homes for lists' heads repeated its late reads at once, which kept the link clogged. It now leaves a node alone for the rest of a pass, reads one home at a time after the first pass, and goes on while it gets further.
- One more home was out of reach after the first pass than before it, in two runs of five. The likely cause is that the dump suspected a sound node, sealed a copy, and could not finish that repair. The clients that read after a look now seal nothing, and wait 600 ms for a node.

**Cost.** Two connections for each pass. If homes are out of reach, each look takes a deadline, and there are at least two. A list whose index is out of reach is read at a round trip for each entry, where it used to be left out.

**What remains.** A link that cannot carry 64 entries in a deadline, about 50 kbit/s by arithmetic, still fails lists. The dump names them. At 400 kbit/s, with five lists of 5,000 entries, two runs of four saved the same as a near dump.
The other two were stopped after ten minutes. They had given up no list, and still got on, but by only 50 to 300 entries in each pass of 9 s. Why so few is not known.

**Test.** `test_lists_that_wait_in_vain_*`, unchanged, and no longer allowed to fail. None isolates the two later causes.

## Two faults of that fix

A tester of the fix found both.

- **A rescue at 400 kbit/s lacked 70 to 154 of about 175 sound lists**, in four runs of four. A full home was too much for one read, and since it failed first in every pass, it hid the other homes of its node.
  A read that fails is now split into eight stripes, and those again. The tester's scene then lacked no list in three runs of three. `test_a_rescue_over_a_narrow_link_*` has it.
- **A partial dump saved nothing if etcd ended while it read the names**, since it gave up its client before it had the next. It now keeps that one for the first pass. `test_a_partial_dump_goes_on_if_etcd_ends_*` failed before.
  Later passes still need etcd.
