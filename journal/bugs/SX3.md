# SX3: the retirement of many commits delayed early results, and deposed the primary (SX4)

**Found by** an independent model-run test of suspected losses.

**How it showed.** After a stall of another node, 16 commits of 65,000 overlapping integers became durable together. A kill then undid results that were 240 ms old. With three replicas the step caused up to 3 elections.

**Cause.** One watermark retires all commits in one step, which the `WorkBudget` neither counted nor announced. Each item also scanned up to 2,048 entries of its bucket.

**Fix.** A node gives no early result while retiring its speculative commits would take a long step (about 30,000 items), and announces that step to its followers. A bucket of more than 128 entries has a hash index.

**Cost.** While a node holds that many undo items, its results are durable, and its followers wait up to 3 s longer for a silent primary.

**Test.** `SpeculativeWorkTest.LongRetirementStopsEarlyResultsAndIsAnnounced`; `RangeIndexTest` checks the index.
