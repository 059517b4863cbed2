# After a loss, a dropped list's name was unusable, and a rescue revived the list

**Found by.** A tester of the clients, and one who checked a record of calls against the promises.

**How it showed.** After two machines were lost, `drop` of a whole list was `ok`. `create` of its name then answered `lost`, `dump --partial --fill-from` brought the list back, and `check` called it damaged.

**Cause.** A name can be found and marked without its neighbours in the catalogue, but only they can show that it is absent. `check` also took up marked names beyond a break.

**Fix.** A drop first reads both neighbours. If one is lost it answers `lost` and changes nothing, as for a lost part of the list. `check` passes over marked names.

**Cost.** About four round trips in each drop. Such a list can only be cleared.

**What remains.** If the neighbour is lost after the drop, nothing shows that the name is absent, and a rescue still takes the list from an earlier dump.
Leaving such lists out would lose those whose names and heads were lost. They now go [into a second file](rescue-on-trust.md).

**Test.** `LostList.NameBehindALostOneIsNotDropped` and `NameBeforeALostOneIsNotDropped`. None covers the line in `check`.

## No rescue can tell

Take two small lists, A and B. Let one home hold their heads, their entries, their names, the names before theirs in the catalogue, and the index pages that have hints to any of those. Nothing forbids that, and a small list does live in the home of its head.
Dump the cluster. In one history drop A, and in the other drop B. Then lose that home.

A drop writes to the head, the entries, the name, the link before the name, those pages, and the count of drops. It does not write to the directory. All but the count were in the lost home, and the count is the same in both histories.
So the rescue has the same inputs in both, and gives the same file. If that has A, it revives a dropped list in the first history. If not, it loses a living list in the second. We choose the error that an operator can undo.

These were considered, to decide at least some cases. None was built.

| evidence | why not |
| --- | --- |
| The retired head or name of the dropped list, which keeps its words until it is reused. | It shows that *some* list of that name was dropped. That may have been before the earlier dump, whose list is then a living namesake. A dump has no ids or eras to tell them apart, so this could lose a list. It also lasts only until reuse. |
| No hint to the name in the catalogue's index. | A living name may lack its hint, so this could lose a list too. |
| Each list's id in the dump, so that a head in a surviving home can be seen to be gone. | That is sound, and would leave only the lists whose heads were in lost homes. It needs a new format, and does nothing for existing dumps. |
| A record of each drop in the directory. | That alone decides all cases. But a drop would need etcd, and the records could never be deleted, since any old dump may be given. |

**What the command does now.** It names the lists that it *takes on trust*: those of which it found neither a name nor a head. For every other list that it takes from the earlier dump, a list of that name still exists.
Before, an operator could not tell the two kinds apart without comparing two long lines. `test_a_rescue_names_the_lists_that_it_takes_on_trust` fails without that line.
