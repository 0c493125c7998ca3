# OX6: the file system adopted bytes that `load` had just written

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A `df` during a `load` into an added node made the file system own the whole node. `load` exited with 0, and files later overwrote 1.3 MB of its data.

**Cause.** The adoption scanned the groups and then changed the group table. A chunk that committed between the two passed its own compare of the table, and the scan had missed it.
The format and `fs format --overwrite` had the same order.

**Fix.** All three first store a claim in the table, scan again, and take the groups only if the table is unchanged. `load` stays out of claimed groups. A scan before the claim
limits it to the groups that would be adopted, so a `load` behind other data goes on. Claims follow the runs at which earlier releases stop decoding, so the format version stays.

A write of another program compares no table. If it races an adoption, it counts as a write after that adoption.

**Cost.** Two scans and two durable updates for each adoption, instead of one. A claim takes up to five of the table's 510 words. The claim of a dead client makes `load` refuse those groups until another client has finished the adoption.

**Test.** `GuardedWriteTest`, which writes before each minitransaction, and `ClaimTest`.
