# MEM1: a replica that missed the first start counts as a lost disk

**Found by** the simulator.

**Symptom.** In 1 of 10,000 seeds, one replica had no record yet when another lost its disk. The node waited for
`force-recovery`; nothing was lost.

**Cause.** Since the fix of [W23 and REC6](W23-REC6.md), a blank copy of a node that has served is not intact.

**Fix.** Open. The node's first failure entry should wait until every replica has a record.

**Cost.** None yet.

**Test.** `QuorumRuleTest.NodeFirstServesWhenNoCopyIsBlank`, an expected failure.
