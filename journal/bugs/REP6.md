# REP6: without a manager, a disk stall stops a node

**Status.** Open. No fix has been attempted yet.

**Found by** an independent model-run test of replication and the managers.

**Symptom.** While no manager runs, the primary's disk stalls for 1 s. It resigns, and nothing commits until a manager
returns.

**Cause.** `Primary::send_heartbeats` starts the hand-over although no election can follow.

**Possible fix, untested.** Report the disk, and serve until the manager has stored the next ballot.

**Test.** Expected to fail: `ElectionKnownBugsTest.PrimaryWithAStalledDiskServesWithoutAManager`.
