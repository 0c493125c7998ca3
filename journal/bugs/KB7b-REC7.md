# KB7b, REC7: a node served from old disks although an absent server knew better

**Found by** an independent model-run test of replication and the managers, and an independent model-run test of forced recovery and old disks.

**How it showed.** A node restarted on an old snapshot and served old bytes, because its only witness started over 2 s later, was paused, was a late manager, or had merely lost its link to the managers.

**Cause.** The wait for witnesses had timeouts, skipped nodes that had left the manager earlier, and ignored absent managers. With any timeout, a slow witness looks like a dead one.

**Fix.** An election without half of the voters waits until every other node that has served has answered one poll. After a majority of the managers has restarted, it also waits until each manager has delivered what it had stored. It does not wait if the last primary has reported to this leader after it stopped serving. That proof is not stored, because a snapshot of a stopped host would contain it too. `status` names the absent server, and `force-recovery` overrides the wait without any loss if the disks are current.

**Failed attempts.** The first version let the repeat of an outdated poll displace the current one, and the election never ended. Five of 400 simulator seeds showed it. In the second, `status` briefly named only the absent witness although the manager already knew that the disks were old; the simulator's operator then overrode the wait.

**Cost.** Availability. While a node is down, another node whose replicas all crash stays down until the first returns or an operator overrides the wait. With one replica per node, that is every crash. Failovers are unaffected. The tests that started one node without the other now use the override.

**Test.** `OldDiskTest.RestartWaitsFor*`, `OldDiskTest.OverrideOfTheWaitForAPeerLosesNothing` and `ManagerWitnessTest.RestartOfAllManagersWaitsForTheLastOne`.
