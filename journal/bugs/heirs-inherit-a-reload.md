# Restarted nodes vouched for a machine that had been loaded with them

**How it showed.** By reading, and then on the real programs, with files for vmclocks. Three machines were loaded together, and one had a second node. The three nodes that had the seats were killed and started again.
The fourth then served its memory, without the operator's word.

**Cause.** A reloaded process does not vote (G9), but its heir took over its ledger and did. Heirs also testified for each other from such ledgers. Only durable nodes remembered a reload (W14).

**Fix.** Every ledger has the two words of W14. An heir neither takes over a ledger that shows a reload, nor testifies from it. Its mark can still object (V1).

**Cost.** A node that ends between a harmless load and its witnesses' word comes back without its votes.

**Test.** `test_an_heir_takes_over_no_votes_that_were_loaded_*`.
