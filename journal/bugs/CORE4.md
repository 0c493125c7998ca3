# CORE4: failover and failback alternate without backoff

**Status.** Open. No fix has been attempted yet.

**Found by** an independent model-run test of the core.

**Symptom.** The first replica's host dropped outgoing packets above 1,450 bytes. In 45 s the node got 13 failure
entries, with a pause of 0.1 to 0.2 s per cycle. No update failed.

**Cause.** That host is a good follower, since acknowledgments are small. A failback that wins its election counts as a
success however short its term, so `schedule_failback` resets `failback_count_`.

**Possible fix, untested.** Keep the count until the first replica has served for longer than the failback delay.

**Test.** Expected to fail: `ElectionKnownBugsTest.FailbacksToAReplicaThatFailsAsPrimaryBackOff`. It partitions that
replica whenever it is the primary, instead of dropping packets by size.
