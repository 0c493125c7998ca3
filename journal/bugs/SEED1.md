# SEED1: tests of `replica_test` failed with other seeds

**Found by** a sweep of `MINITX_TEST_SEED` from 2 to 100. An independent review reproduced each failure and read its log.

**How it showed.** The tests below passed with the default seed, so any change of timing could have failed them.

**Cause.** In each the test was wrong: it assumed one of several valid schedules. A durable update may be on the two followers alone, and the longest log wins an election.

| Test | Seed | What the product did | Change |
|---|---|---|---|
| `ReplicaThatMissedAResumeDoesNotResumeAlone` | 2 | It refused `resume`, and the salvage reported a possible loss. The test had destroyed both disks with the update. | Waits until replica 0 has synced it. |
| `ManagerCrashAfterThePromotionLosesNothing` | 2 | It elected replica 1. | Crashes the manager after the promotion of either replica. |
| `ReturningDiskTruncatesNoDurableUpdate/1` | 2 | The same | Waits until replica 0 has synced the update. |
| `LateReportOfTheOldPrimaryDoesNotRepeatTheElection` | 23 | It elected replica 2, in one election. | Heals the partition after the promotion of either replica. |
| `FullDiskReleasesTheLogOfAnAbsentFollower` | 15 | A background write of the primary failed first, so it refused the update. The follower needed no space, and kept its log. | Waits for the background writes. |
| `PausedPrimaryOfAnAbandonedRecoveryOverwritesNothing` | 11 | It elected replica 2, which failed a precondition of the test. | Waits until replica 1 has synced the update. |
| `NoticeListsNoSurvivingUpdate` | 2 | It elected replica 1, which the fixture kills. The failover outlasted the stall of the disks, so the early result was durable. | The fixture waits until replica 0 has synced the update. |
| `RenamedFilesReplaceNoEarlierOnes` | 8 | It opened the metadata from an intact copy: an unsynced write hid the damage, which the test applies to synced blocks. | Makes the unsynced writes durable first. |
| `PrimaryKeepsWaitingAfterAResetOfItsOwnConnections` | 2 | The follower's report reached the manager before the reset, and started an election. The copying replica caught up with the new primary, and the old one exited only after that. | Delays the report by 2 ms. |
| `ReplacementIsRetriedWhileAVoterJoinsANewPrimary` | 28 | It refused no replacement, but the manager saw no catch-up during the failback, which the test requires. | Repeats the failback until it does, at most 5 times. |
| `ElectionObtainsTheHeldBatchesFailsWithoutRule` | 62 | A heartbeat made the proxy forward the batch, so the disabled rule lost nothing. | Starts the update directly after a heartbeat. |

**Strictness.** No assertion changed. The last two tests fail without their protection with each seed tried.
For eight of the others, the protection that each covers was removed from the product. Seven failed before and after the change,
with the same seeds, except for one seed that had failed for the cause above. `ManagerCrashAfterThePromotionLosesNothing` was only read: its schedule is the same whenever replica 0 wins.

`PausedPrimaryOfAnAbandonedRecoveryOverwritesNothing` passed without the follower's checks of the history, before and after. Both primaries had the same ballot, so replica 0 never
became a follower. A second case now gives the abandoned primary a higher ballot, and fails without those checks with each of 60 seeds.

**Not covered here.** `RunningManagerAsksAClientThroughAReplica` and `OldJournalIsDamage` (seed 62) show bugs of the product.
With seed 57, `DurableLoopOverSeveralNodesNeedsOneSyncPerCommit` measures 0.42 commits per sync, below its limit of 0.425; [KB13](KB13.md) has the cause.

**Cost.** None: the product is unchanged.

**Test.** Each test of the table passes with the seeds 1 to 100.

`DamagedDirectoryIsKeptUntilItsReplacementIsComplete` later failed with 4 of 100 seeds. A regular checkpoint preceded the discovery of the damage, and the test then combined the new manifest with the old `extents`.
It now undoes only its own bit flips, so it also sees an overwritten block.
