# MEM1: a replica that missed the first start counted as a lost disk

**Found by** the simulator.

**Symptom.** In 1 of 10,000 seeds, one replica had no record yet when another lost its disk. The node waited for
`force-recovery`; nothing was lost.

**Cause.** Since the fix of [W23 and REC6](W23-REC6.md), a blank copy of a node that has served is not intact.

**Fix.** A node's first failure entry waits until every formatted replica has synced a record. `status` names the replica.

**Cost.** A replica, disk or link that fails during a node's first election delays the first start until it is repaired or replaced. That
election already needed all replicas.

**Test.** `QuorumRuleTest.NodeFirstServesWhenNoCopyIsBlank`.
