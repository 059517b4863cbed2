# After a loss, a dropped list's name was unusable, and a rescue revived the list

**Found by.** A tester of the clients, and one who checked a record of calls against the promises.

**How it showed.** After two machines were lost, `drop` of a whole list was `ok`. `create` of its name then answered `lost`, `dump --partial --fill-from` brought the list back, and `check` called it damaged.

**Cause.** A name can be found and marked without its neighbours in the catalogue, but only they can show that it is absent. `check` also took up marked names beyond a break.

**Fix.** A drop first reads both neighbours. If one is lost it answers `lost` and changes nothing, as for a lost part of the list. `check` passes over marked names.

**Cost.** About four round trips in each drop. Such a list can only be cleared.

**What remains.** If the neighbour is lost after the drop, nothing shows that the name is absent, and a rescue still takes the list from an earlier dump.
Leaving such lists out would lose those whose names and heads were lost. No fix has been tried. `test_a_rescue_takes_no_dropped_list_*` is expected to fail.

**Test.** `LostList.NameBehindALostOneIsNotDropped` and `NameBeforeALostOneIsNotDropped`. None covers the line in `check`.
