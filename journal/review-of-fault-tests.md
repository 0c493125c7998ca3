# Review of the fault tests

An independent model-run review compared the tests with those of 0.5.0, and rechecked an earlier list of weakened tests. It had written none of them.
Each added or tightened simulated test passed with 100 seeds, and each such test of real processes 10 times on a saturated machine.

## Tests that changed since 0.5.0

| Test | Verdict |
|---|---|
| `NodeWaitsAfterPowerFailures` | The reversal is right, and the test asserts both the wait and the data after `resume`. The former test is back for `managers_have_own_disks`. |
| `RestartOfFollowerAndManagerWaitsBesideRunningPrimary` | As strict. Its twin with `managers_have_own_disks` keeps the former assertions. |
| `NoSurvivorIsCompleteIfTheManagerMayHaveBeenReplaced` | Tightened: the salvage that replaces `resume` must keep the bytes, and report a possible loss. |
| `ItemOutsideTheMembershipIsInvalidOnlyAfterAConfirmation` | As strict: the same deadline, no effect, and "invalid argument" once a server answers. |
| The tests of a survivor | Four run with one node again, on etcd, and with two nodes on built-in managers. |
| `DeposedPrimaryIsNoSurvivorBesideTheOnlyRemainingManagerState` | Blind since [OY3](bugs/OY3.md), whose rule also refuses it: it passed with `has_issued_latest_ballots` forced to true. A new variant with two nodes fails then. |
| `test_partial_manager_state.py` | It has a second node, and fails both without the fix of [CY5](bugs/CY5.md) and with `has_issued_latest_ballots` forced to true. |
| The four tests that moved to etcd | They run with built-in managers again. One then fails: [RZ1](bugs/RZ1.md). A new test covers the wait of an only node. |
| `backup_test.cc` partitions the client from all machines | As strict. Replicas now relay a client's proof, so a revert without a witness needs that. |
| `ReplacementIsRetriedWhileAVoterJoinsANewPrimary` | As strict. The assertion holds in every round; only the precondition is retried. |
| The two bounds with `get_poll_delay()` | They followed the product's constants. They now use the documented 2.65 s. |
| `FalseClaimDoesNotDelayTheNextElection` | The poll's delay would hide a concurrent wait. It is 0 there, and the bound is 300 ms again. |
| `ClientKeepsWorkingWithEntriesThatNoServerHas` | A graceful stop had replaced its crash. Restored, with a short poll. |
| `test_damaged_journal_is_reported_and_loses_nothing` | The whole path is required again; for a missing link, all but its serial. |
| `FinishesTheRemovalsOfDeadClientsWithinOneTimeout` | As strict. The pause ends before the deadline starts, and brings no scan forward. |
| `FormattedDirectoryIsNotIntactDuringItsCatchUp`, `CommitRecordsBehindAnEarlyResultAreBounded` | The same assertions, after a setup that the fixes allow. |
| The added waits and either-replica conditions of the other replica tests | Setup only. No assertion changed. |
| The changed tests of the mount, the pools and free space | As strict or stricter, from their differences alone. |

## The second review

Another independent model-run review repaired the tests that had been judged weaker. Each repaired test of real processes passed 10 times on a saturated machine.

| Test | Weakness | Repair |
|---|---|---|
| `test_a_silent_mount_delays_updates_only_until_its_expiry` | It allowed 50 s for a timeout of 3 s. | All its updates together must end within the documented 1.5 times the silent mount's timeout. The writer's own timeout is 1000 s. |
| `test_a_timed_out_update_undoes_no_later_write_of_another_mount` | The later write had only committed when the late update arrived. | A second case lets that write return during the partition, as before. |
| `test_manager_restarts_on_an_empty_disk_while_another_is_down` | It asserted nothing in the state that it names. | For 4 s no manager may lead, as [QY2](bugs/QY2.md) requires, and the nodes must commit. |
| `test_old_majority_waits_for_the_current_replica` | The case with one node was gone. | It is back. The node must wait, as [KZ1](bugs/KZ1.md) requires, and a salvage must keep every update. |
| `SmallSyncsBesideACheckpointStayShort` | Its bound rose from 100 to 150 ms. The product never met 100 ms there: it takes 118 ms, because the prewriting of a segment adds a second window. | 100 ms without that writer, and 125 ms with it. Both measure 1,418 ms without the fix of [CZ4](bugs/CZ4.md). |
| `fault_disk` | A sync of `log.tail` succeeded in `sync_error` and `power_off`, and `sync_error` kept its data. | It fails and discards the data like any other sync. `test_fault_injection.py` checks that, and that a stalled or frozen disk completes no submitted sync. |

| Change | Verdict |
|---|---|
| The restored scenarios with `ManagerProof` | As strict or stricter. Each former assertion remains in the case with etcd, or in the one with two nodes. |
| `MINITX_TEST_PROXIES` | No assertion changed, and the default mode starts the same processes. |
| The salvage and journal checks of the promise check | Stricter. Each history that had a violation still has one. |
| `consensus.pml` with `REBUILD` | As strict. The three earlier checks of the suite have the same state counts as in 0.5.0. |
| `free_space_test.cc`, `test_mount_sizes.py` | Stricter: an expected failure and a tolerated `ESTALE` became assertions. |

| Intermittent test | Cause | Change |
|---|---|---|
| `test_manager_stores_persisted_lsns_while_replicas_run` | It sampled `persisted_lsn` before the last records were confirmed, and the manager stores only every 500 ms. With syncs of 30 to 90 ms, the sampled value was never stored in 2 of 4 runs. The log of the first failure was not available. | It waits for `last_lsn`, which is at least as high. |
| `DurableLoopOverSeveralNodesNeedsOneSyncPerCommit` | With syncs of 40 ms, the loop of a sole replica has a second state with [three syncs per commit](bugs/KB13.md). | The test now also checks 1,000 syncs. The lowest rates of 500 seeds were 0.46 over those, and 0.33 over the first 100. A limit of 0.3 for the first 100 was rejected as weaker, so 2 to 5% of the seeds still fail; the default seed passes. |
| `OverlappingPairsOfWordsDoNotBlockEachOther/1` | Not reproduced with 3,200 seeds, and a seed always gives the same result. The largest latency has a median of 52 ms and reached 99 ms in 1,200 seeds, so a rare schedule probably exceeds the bound of 100 ms. | None |

## The earlier list

| Test or check | Verdict |
|---|---|
| The salvage checks excuse an undecided update | Stays. The argument of [SALV1](bugs/SALV1.md) holds: two runs with different outcomes leave the same disks. |
| One listed update excused eight | Restored: each listed attempt explains one operation. |
| No campaign detects a missing journal seal | Open. Only the scripted test guards it. |
| Shared journals never meet single-disk faults | Open for a journal that several nodes share. The scenarios below add such faults beside one follower's journal. |
| Journal faults could pass without a journal | Restored for the two faults of the suite. Open for `destroy_journal`, which the suite does not run. On a saturated machine it reached its check in 3 of 5 tries, so a required count would be intermittent. |
| Three regression seeds are stale | They guard nothing in particular, but each bug has a scripted test: see [KB4](bugs/KB4.md), [SIM1](bugs/SIM1.md) and `ValidReplacementIsNotRefused`. |
| Skips count as success | Already fixed: they fail with `CI=true` as root. |
| Markers with `is_race` | Open, and now about 20. Each covers only its bug's assertion, but PAD1 could still appear unnoticed. |
| The 200 ms are not measured from the crash | Open in the promise check. `early_result_age_test.cc` checks the bound, and the simulator fails without `speculation_limit`. |
| The simulator draws only detectable disk faults | Open. It also shortens the poll's delay in 90% of its seeds. |
| The promise check misses most rules | Open. The unit tests and the simulator check the rules by disabling them. |
| The suite omits most aimed faults | Open. `enlarge_nodes` with one replica failed in 2 of 45 runs, so it stays out. In the failure that was kept, `enlarge` refused safely, because the replica without a free descriptor did not answer. The cause is not diagnosed. |
| Goodput is not asserted | Stays on real processes, where it depends on the machine's load. `overload_test.cc` requires 90% of the peak in simulation. |
| Fuzzers avoid large durations | Stays, only for holders of the cluster credential. The tolerated aborts are KB32. |
| No mount ran as an ordinary user | Already fixed by `test_mount_ordinary_user.py`. Linux 6.1 is still untested. |
| Three mount tests were relaxed | The 500 iterations and the whole `stat`, except `st_dev`, are back. The rename test is as strict as the promise: both outcomes are allowed, and a late rename would replace the checked bytes. |
| The mount's histories tolerate errors | Tightened: only a killed mount may give `ENOTCONN` or `ECONNABORTED`. `EIO` and the one round stay. |
| The limit after an overload was raised | Stays. The allowance is at most 5 ms, and applies only after the queue has drained. |
| Scenarios wait for the primary's disk | The avoided state has a test: `UpdateThatThePrimaryHasNotSyncedSurvivesAPowerFailure`. |

## Scenarios with proxies and host journals

`MINITX_TEST_PROXIES=1` gives each machine of `replica_test` a proxy. Its journal is on a separate simulated disk, and the client connects directly.
Of 1,000 tests, 952 passed with seed 1. `test_proxied_scenarios.py` runs 541 short ones that pass with 100 seeds.
No failure showed a loss or a wrong answer. Most causes below come from reading the test and its log.

| Failure in that mode | Cause |
|---|---|
| Tests that edit, observe or count messages, which include those of reverted memory | They see the proxies' frames. |
| Tests that pause followers, or stall or slow their disks | The proxy answers for them, as designed, and the journal's disk lacks the fault. |
| `LongStepOfALargeRequestCausesNoFailover`: a later failover takes 609 ms | The proxy's timeout grows after a long step that it cannot see in `/proc`. |
| `StopWaitsForACopyingVoter` and its variants, `OldDataStaysWhileAnotherFollowerIsDown` | After a partition or a restart, a direct connection is replaced once a route appears. **That starts a running copy again.** In 13 of 100 seeds a stopping follower exited at that moment, and updates waited over 10 s. |
| `RestartWaitsForAPeerThatHasLostOnlyItsManagerLink` | The node waits, but does not yet ask for an operator after 5 s. |
| `FollowsAPrimaryThatHasReplacedAReplica`, seed 22 | The test asks the first manager, which does not lead. |
| `DamagedDirectoryIsKeptUntilItsReplacementIsComplete`, seed 38 | The replica catches up before it finds the damage, so the test mixes two versions of its files. |
| `ReturnCountsOnlyOnceStored`, seed 82 | Not diagnosed. The exclusion does not count after the restart, and the node waits. |
| Tests of a latency, a rate, a known bug or an early result | The timing differs. Not examined further. |
