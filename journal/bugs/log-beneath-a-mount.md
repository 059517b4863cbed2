# Nodes logged to a folder that their next start would not find

**Found by** testers of disks and of the operator's tools, and by a design review.

**How it showed.** A drive was mounted just after its node had started, or the folder was removed. `status` said healthy and durable, and after the next restart nothing served.

**Cause.** The path was opened once, and never looked at again. The unit waited for no mount below its state folder.

**Fix.** After each sync, and before anybody hears of it, the writer checks that the path still leads to its file (W19). A node that waits to join checks too, and so notices a log that appears. Either exits. The unit has `RequiresMountsFor=`.

To exit over a log that was removed would destroy the last copy, if the same slip was made on every machine. So the node first copies the open file back. It does not for a file that is only hidden: that is still whole, and a copy beneath a mount would outdate it.

A tester then found two holes. A relative path led through the working folder, which stays beneath the mount, so it is now made absolute. And a node that had also moved joined as a new one, got no lease, wrote nothing, and so never looked. The node's own loop now looks too. One without a log also waits for the council before it takes a new id on a known machine.

**Cost.** One `stat` for each group.

**Test.** `test_data_folders.py`.
