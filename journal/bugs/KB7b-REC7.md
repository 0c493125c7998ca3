# KB7b, REC7: a node serves from old disks although an absent server knows better (open)

**Found by** independent model-run tests of replication and of old disks.

**How it showed.** A node restarted on an old snapshot and served old bytes, because its only witness started over 2 s later, or had lost its link to the managers.

**Cause.** The wait for witnesses has timeouts, and skips nodes that left the manager earlier.

**Fix.** Not yet merged. Commit 5f006e3, which a merge without changes keeps in the history, lets an election without half of the voters wait for every other node and manager, with `force-recovery` as the override. Its first version let an outdated poll displace the current one, so that the election never ended. It still fails `ChecksFailWithoutRule/stored_persisted_lsn`, probably because the simulator never overrides the wait. It also changes several fault tests, which nobody has checked independently.

**Cost.** That fix would keep a node whose replicas all crash down while any other node is down.

**Test.** `OldDiskServesNoOldBytesWhileItsWitnessIsDown` and `OldDiskServesNoOldBytesWhileItsWitnessHasNoManagerLink`, expected failures.
