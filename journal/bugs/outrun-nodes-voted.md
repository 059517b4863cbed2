# A node that knew itself outrun went on voting

**How it showed.** Among the cases that the witnesses' judge excused. Two of three machines are restored, and the third reaches only one of them. That one learns what it is at once, but exited only when its main thread
next came back from etcd, which can take 15 s. Meanwhile its old ledger and the record were a quorum for the other, which answered from its old memory. After the exit its heir took that ledger over from the disk, and voted on.

**Cause.** Being outrun shut the gate, and the ledger is outside the gate (G4).

**Fix.** G13. The keeper silences the ledger in the step in which it learns. To others that is a crash, which every rule allows for. As it exits, the process leaves the words of a reload (W14), so no heir takes its votes over.

**What failed first.** `LoggedBeat.L9_Outlasts*`. Of five restored nodes, those that read etcd's log first fell silent, and the rest then had no beat carried, which was their only occasion to read it. They served nothing, but never learnt why, and voted on.
A node whose lease has run out now reads the log too.

**What remains.** A copy votes until it learns, and one that is killed before its main thread has noticed leaves its votes to its heir. Both look like a machine that was only frozen: [the proof](reloaded-machines.md#no-protocol-can-tell) holds with that copy among S.

**Cost.** Heirs of machines that were restored together come back without their votes, as they already did with a vmclock.

**Tests.** `Copies.G13_*`, the judge's S10 in every schedule, and `test_an_heir_takes_over_no_votes_of_a_process_that_was_outrun`.
