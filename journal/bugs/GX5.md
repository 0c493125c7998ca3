# GX5: a node that was restored from a salvage restarted without any witness

**Found by** an independent model-run test of moves, replacements and salvages, on real processes.

**How it showed.** The host of the only manager and of one node returned to its state from just after `restore`. The node served old bytes, and the manager refused the other node's replica, which knew better.

**Cause.** A restored node has records and no failure entry. A first start required the witnesses only without a record, and a restart only with an entry.

**Fix.** Every inherited node without a failure entry waits for all servers, unless a majority of voters has records.

**Cost.** A restored cluster serves only once all its nodes and managers run, like a new one.

**Test.** `ClientWitnessTest.NodeWithoutAFailureEntryWaitsForTheOtherNodes`.
