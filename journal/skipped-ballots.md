# Histories that diverge without a common ballot

**Problem.** The whole cluster is reverted and serves again, and later one disk of the abandoned history returns. Term ids expose that if both histories have served in one ballot.
But the abandoned history may have skipped the current one's ballot: its election of ballot 2 failed, and ballot 3 served. That disk then had the highest ballot, won the election,
and the majority truncated its durable updates.

The rule behind every fix is Raft's: a majority has the start record of a term that has served, so every later primary of the same history has it too.

| Step | Rule | What it missed |
|---|---|---|
| 1 | A served term that did not know an earlier served term has diverged from it. | Salvage applied it to all terms. A primary that failed before it served is unknown to its successor, so an ordinary cluster needed `--use`. |
| 2 | Salvage ignores the last terms if they have no data. | The wrong guess: that *both* terms must have served. Only the earlier one must. |
| 3 | A log with a later start record, and without the other log's last served term, has diverged. | A log with data in ballot 3 on top of an unserved ballot 2 of another term id, which its report omitted |
| 4 | A report lists each term whose ballot has the failure entry of another term. | `salvage --use` still cut the chosen log at the abandoned history's failure entry. |
| 5 | In a salvage, a failure entry cuts no log from which its own term's log has diverged. | |

Before step 3, a disk with only the start record of ballot 3 won each election. Two followers with the update refused it, so the node used about three ballots per millisecond and never
asked for an operator. If one of them lagged, it followed, and the node silently served without the update. Now the majority continues, or the node waits with `diverged_copies`.

| Option | Result |
|---|---|
| Reports carry every term | Rejected: a report would grow with each failover, and is sent every second. |
| Promote only a log with the term of the latest failure entry | Rejected: the node would wait although a majority agrees, and salvage would need a second rule. |
| **Reports carry the identifying terms, and those after the last served one** | Chosen. Elections and salvage share `have_diverged`. |

## How the gaps were found

`SkippedBallotTest` fails without step 1, since the node serves, and `UnservedTermTest` without step 2, since the salvage asks for `--use`.
But the first passed by its seed. A change that shifted the simulated timing made the abandoned disk miss its last update, which is the case of step 3.
`MINITX_TEST_SEED` now sets the seed of the scenario tests, and the test failed 5 of 40 seeds for the cause of step 5. `AbandonedDiskTest` replaces luck with a sweep: every synced LSN of the abandoned disk,
against every lag of a second replica, after three outcomes of the first election. It had 66 failures after step 2, 24 after step 4, and has none after step 5.
