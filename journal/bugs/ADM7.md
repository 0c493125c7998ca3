# ADM7: a follower with two names counted twice, and a durable write was lost

**Found by** an independent model-run test of operations.

**Symptom.** Three of five replicas were cut off, and the name of one resolved to the running follower. With packet loss, two replicas
acknowledged a write as durable. They crashed, and the other three served the old byte.

**Cause.** The primary counts its links, and a replication connection did not name its follower. The second link replaced the first at the
follower, but the primary kept the first one's synced LSN until the close arrived.

**Fix.** The `Hello` carries a digest of the follower's address. Another replica closes that connection and keeps its own.

**Cost.** None.

**Test.** `AliasedFollowerTest`.
