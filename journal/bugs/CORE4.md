# CORE4: failover and failback alternated without backoff

**Found by** an independent model-run test of the core.

**Symptom.** The first replica's host dropped outgoing packets above 1,450 bytes. In 45 s the node got 13 failure
entries, with a pause of 0.1 to 0.2 s per cycle. No update failed.

**Cause.** That host is a good follower, since acknowledgments are small. A failback that won its election counted as a
success however short its term.

**Fix.** The delay doubles until the first replica still serves 60 s after a failback, or restarts.

**Cost.** After several short terms in a row, a repaired first replica waits up to 640 s for its role.

**Test.** `ElectionLivenessTest.FailbacksToAReplicaThatFailsAsPrimaryBackOff`. It partitions that
replica whenever it is the primary, instead of dropping packets by size.
