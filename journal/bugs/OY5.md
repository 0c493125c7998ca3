# OY5: a salvage zeroed bytes that another replica had intact

**Found by** a model-run review of the docs; an independent model-run test of the operator's tools showed it.

**How it showed.** Two replicas with equal logs had one flipped bit each, in different chunks. The result had 260,000 zeros in place of durable bytes.

**Cause.** A node came from one replica.

**Fix.** A damaged range comes from another replica of the same history, replayed to the last common record. That record must follow both checkpoints, so the chosen log's replay then gives the exact bytes. Another host exports such ranges as a directory of their own. The verification of a checkpoint also no longer takes other errors for damage.

**Cost.** On many hosts, the export of such a node must follow that of the other host.

**Test.** `SalvagePlanTest.RepairsChunksOnlyFromACommonState`, `test_chunks_come_from_the_replicas_that_have_them_intact`, `test_chunks_come_from_other_hosts`.
