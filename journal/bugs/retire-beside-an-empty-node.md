# `retire` gave up a last copy beside a node that had come back empty

**How it showed.** Of two machines, one crashes and starts again, and the other freezes before a janitor has rebuilt the mirrors. A plain `retire` of
the frozen one succeeded, and all 14 homes were lost. So they were with two machines and a witness, if the homes were alone and the node
of their fallbacks had been started again.

**Cause.** A home's other node counted as a copy if its ledger answered. Its fence keys were believed only if they could be read, and a node
whose only witness is the silent one has no lease. A fallback's key was never looked at.

**Fix.** `retire` judges by fence keys alone. It reads them by probes that pass the gate (G5). Those have no verbs, so they show no entry and change nothing.

**Cost.** A few round trips for each home of the node, and one more comparison for each message that a server takes.

**Test.** `test_retire_keeps_a_last_copy_whose_partner_is_back_empty_and_has_no_lease`. The case of the fallback was run by hand.
