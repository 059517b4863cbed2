# Dropping and clearing lists

**Problem.** Delisting was impossible, and clearing a million orders from Python took 38 s. A dropped list's memory must come back even if the dropper dies, and a client that still holds it must never reach another.

## Telling two lists with one id apart

A list's id is its head's slot, and entries and pages have only that. A million lists must fit through 40,000 slots, so ids pass on. Most calls never read the head: they go from a cached branch to a leaf to an entry.

| option | verdict |
| --- | --- |
| A generation of the list in each entry | No bits: the account has taken the last. A few bits would wrap within minutes. |
| Trust the generations in pointers to pages | They have 10 bits, and a client that holds both lists has one cache for the two. |
| Read the head with every call | One more message to one more node, in every update. |
| Read each list's head every so many eras | A gateway that spreads 5,000 calls a second over 5,000 lists would read a head in most calls. A minute between reads would cure that, but hold every dropped head for a minute. |
| Retire the head with an era in the future | Only its own home would refuse old attempts. One that lags would still admit them to the new list's entries. |
| **Those reads, renewed all at once by a count of drops** | Kept. One read in the background every eight eras, and one comparison in a call while nobody has ever dropped a list. Afterwards it is a look into a hash table, and one read of each head after each drop. |

These were weighed, not built. Wrong guess: that the check could sit at the start of each attempt. An insert that waits for a slot goes on in a newer era than it began in, so the check is where hints are first used.
There it is nearly free, since a search without a sighting just begins at the head, as one without an index always did.

## The drop itself

| option | verdict |
| --- | --- |
| Mark the head, and then the whole chain | A marked link never changes, so the head would go on leading to slots that are being reused, and no helper could follow it. |
| Cancel the name first | Somebody could create the name anew while another's insert was still acknowledged in the old list. And the sweep would have nothing to find. |
| **Doom, clear, mark the empty list's head, cancel the name** | Kept. No slot or fan is freed by a new rule. The price is that calls which overlap a drop see the list shrink. |

Pages are found by reading the owners of all pages, once for each batch of dropped lists. Heads without a root were spared that at first, but one schedule in 1.5 million then leaked a page whose root had reached only the mirror. A [late split](bugs/split-behind-a-drop.md) may make a page that no such reading finds, which is the sweep's. The reading is 6 KiB for each MiB of memory. Going down the index is cheaper, but a client that died halfway would leave the rest
to the sweep's random checks.

The simulator found two bugs. An insert that lost its CAS to the mark went on from the marked head. And the sweep never settled a mark that had reached only the primary, which took 200,000 schedules to show. One schedule in eight now has lists that come and go. Their ids pass on to a list that is
then called through the old one in only one schedule of 500, so X2 and X5 rest on stories.

## Clear

Seconds for a million entries, from Python, with three nodes, a janitor and the client on two cores. One run each. The lists were filled 64 calls at a time, which leaves a short list with few hints.

| | 10,000 lists | one list | one list, every second entry |
| --- | --- | --- | --- |
| hinted slots in rounds of 512, the rest by key (on cores that were busy too) | 19.6 | 3.0 | 2.5 |
| its round trips, in millions | 16.7 | 1.4 | 2.1 |
| **also following links, and unlinking behind a node that was read** | 0.64 | 1.03 | 0.75 |
| its round trips, in millions | 1.26 | 1.29 | 1.13 |

The first column is what following links gains: by key, an entry without a hint costs five hops. The last is what the direct unlink gains. A million of the round trips are the marks, of which 512 share a message.

## A million lists

One shell with 64 commands open created and dropped a million lists, a tenth of them with an entry, on three nodes of 4 MiB. That took 30 s on two cores, no command failed, and the shell stayed below 32 MB.
Four seconds later all 38,262 slots were free. Five pages stayed, which the catalogue's eight lists may keep.
