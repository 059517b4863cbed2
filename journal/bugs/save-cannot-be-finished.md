# A save that ended after its mark could be neither repeated nor undone

**Found by** a tester who followed up the others' leads.

**How it showed.** `down --save` was killed between its mark and the removal. Both `--save` and `--undo` then refused. The same happened without a kill under etcd's alarm NOSPACE, which let the mark through and refused the removal.
Also, a save whose first write was done but got no answer left new clients locked out.

**Cause.** No run could go on from the phase `saved`, and only failures after the first write led to a reopening.

**Fix.** A save that finds the cluster saved adopts that phase, dumps again and removes the cluster. It never reopens it, since the earlier run may still stop a local cluster without asking the directory.
A save does not begin under NOSPACE, and takes back a first write that is in doubt.

**Cost.** A save first asks etcd for its alarms, and waits up to two seconds for a silent member.

**Tests.** The first four of `test_interrupted_shutdowns.py`, which all failed before.
