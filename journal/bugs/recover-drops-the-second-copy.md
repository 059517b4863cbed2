# `recover` dropped a home's second copy

**Found by** a tester who staged the losses that had only been argued. Reading the code for the same mistake gave the last three causes.

**How it showed.** Of two machines, B paused, etcd lost its data, and `recover` reported success. Then A crashed, and B woke with every entry. Up to all homes were lost.

**Causes.**

- The partner was read from the survivor's fence key, and a sealed key names none. `recover` itself seals, so one timeout or a second run was enough. So was a repairer's seal.
- A transcript that was longer than an equal share of the directory cost its home the fallback, where a repairer refuses.
- A copy that had gone on alone kept its fallback only if the nodes' last snapshot had it.
- A filling home went on alone, against R15, and a sealed survivor's partner was freed even if it answered.
- A standby that a repairer had sealed while blank has the key of a sealed copy, and could be taken for the survivor.

**Fix.** Whoever opens a copy writes a `PartnerNote` into it, which outlasts seals and runs. Rule P5 of `recovery/plan.h` keeps that partner: as the fallback if it is silent, and as the second copy if it answers.
`recover` and repairers now open, transcribe and name a fallback by the same functions of `mirror/regions.h`. `recover` lets the transcripts share their room as they need, and refuses if they exceed it together.

The remembered placement would have been simpler. But it can be a minute old, or lack a new home, and a partner that is one epoch out of date would pass for a fallback.

**Cost.** Layout 17. Each region has two signposts fewer. A sealed home whose other copy answers is copied once during `recover`.

**Tests.** `tests/sim/recover_test.cc` kills or stalls a run before each of its changes, in six scenes, and then crashes a machine. Also `Plan.AStandbyThatWasSealedBlankIsNoCopy`, and `Transcripts.*` for the room.
