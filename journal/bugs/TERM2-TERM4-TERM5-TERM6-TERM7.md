# TERM2, TERM4 to TERM7: an abandoned history still displaced or stopped the current one

**Found by** an independent model-run test of the fix of [FORCE3](FORCE3.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| TERM2 | After an interrupted recovery, a replica refused its primary, and the node stayed down. | A forced term that had never served counted as another history. | Followers compare the same terms as the manager. |
| TERM4, LATE6 | One follower's directory from before a repeated restore stopped every node. Without term ids it had replaced durable updates. | The manager merged its entries, which reused a ballot of each node. | The manager refuses a replica with another restore marker and such an entry. |
| TERM5 | A paused primary of an abandoned recovery resumed, and overwrote the later history. | Followers took the primary's word that it had a majority. | A diverged log is replaced only once the manager says that a majority has diverged from it. |
| TERM6 | One disk of a reverted recovery won a restart against two current ones. | Logs counted as diverged only if both had a forced term of their own. | A forced term records the last ballot that it knew. A log with a later term and without the forced one has diverged. |
| TERM7 | When such a disk returned under load, other nodes undid durable updates. | Its failure entry declared every record of the serving ballot lost. | The acceptance records which ballots it did not know. Their records, and those of a reused ballot, cause no undo, notice or retry; sessions get a data-loss error or an unknown outcome. |

**Failed attempt.** The first version also left out a forced term that never served but preceded one that did. The simulator found a follower that therefore refused an identical log (`SharedTermThatNeverServedIsNoDivergence`).

**Cost.** A node with one replica of each history and no third waits for the operator. Not measured.

**Tests.** In that order: `ReplicaOfAnInterruptedRecoveryCompletesAMajority`, `test_follower_from_before_a_repeated_restore_stops_no_node`, `PausedPrimaryOfAnAbandonedRecoveryOverwritesNothing`, `RevertedRecoveryDoesNotWinAgainstAMajority`, `LaterAbandonedBallotTest`.
