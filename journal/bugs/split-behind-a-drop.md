# A split behind a drop leaked its pages

**How it showed.** Random schedules had twice ended with a leaked page of a dropped list, and each time the quarantine was made to look harder. Then a run of CI failed, and its seed was lost.
Whether that was this leak is not known: 540,000 fresh schedules did not repeat it, nor did 60,000 narrow ones in which lists were dropped all the time. It was found by reading, and a story shows it.

**Cause.** Storing a hint is background work, which needs no sighting, and a client's cache leads it to a leaf without a look at the head. So a client that was paused or slow could split a page of a list that had been dropped
any time ago, for as long as that page was held. If it had read the page before the quarantine retired it, and wrote the new one after the last scan, nobody looked for that. It had its linked bit, so the sweep took it for live.
Only the sweep's random check could find it, and that ends once its home is quiet.

**Fix.** Whoever makes a page answers for it (X6). It sets the linked bit at once while a sighting rules out that the list's quarantine ends in this era. Otherwise it first reads the head, in the background.
If that is unmarked, the page was written before the list ended, and every scan finds it. If not, the page stays without its bit, and the sweep frees it as it would a crashed client's. A new root has always read the head after its write.

| option | verdict |
| --- | --- |
| Keep the head while a page is held that was claimed after the quarantine's last era | The mend before, for narrow seed 3160921038000240134. It covers only a split that ends before the scan, and one such page kept all heads of its batch. Taken out. |
| Let the head wait a second quarantine if the scan found pages | Written, and rejected by reading. The dropper and the sweep usually both hold the head in quarantine, and the second to scan finds no page and frees it. It also holds the head of every list with an index twice as long. |
| Change a page's link before retiring it, so that a late split loses | Not built. One client's scan of many homes could still pass the new page's home too early, while another retires the old page. |
| Read the head after every split | Built first, and right. It costs a read for each split, in clusters that never drop a list too. It also changed the timing of all stories, and so showed [a starved insert](../carried-fans.md#what-is-left) that has nothing to do with it. |
| **Read it only if no sighting lasts** | Kept. A client that trades in the list sends nothing more than before. |

**Cost.** One read for a split by a client that has no sighting, such as a janitor. A drop takes no longer.

**Test.** `LateSplit.*` fail without the fix in all of 64 timings, and pass with it. In three of those 128 failures the page was still held after 30 s of sweeping.
`Drop.PagesComeBackThoughTheHeadHasNoRoot` is the story that the first of the earlier leaks lacked.
