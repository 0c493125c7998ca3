# Attempts to refute the impossibility arguments

KB7(a), KB7(e), KB17, KB18, KB22 and FORCE1 were argued to be unfixable. An independent model-run review compared each known issue
with its proof, and looked for evidence that survives and is not used. All six proofs hold, and are in
[guarantees.md](../docs/guarantees.md#limits). Four of the issues covered more than their proofs.

## KB7(e): reverted memory

The earlier tests edited reports, because a simulated process cannot be reverted. `LiveSnapshotTest` runs a second cluster with the same
seed further, and restarts the servers that are not reverted on its disks. That showed two cases that the issue did not list.

| Case | Unused evidence | Fix | Test |
|---|---|---|---|
| The manager has restarted, and the log is shorter. | The stored persisted LSN | A new leader starts its check from that LSN. | `RestartedManagerFencesAPrimaryBelowTheStoredLsn` |
| The same, and the log has regained its length. | The primary has reported its stored watermark, and so must remember it. | The leader returns the watermark like a reported LSN. | `RegainedLengthTest` |
| The manager's first answer is lost. | The earlier report, which the next one overwrote | The manager repeats up to 16 LSNs until the primary has checked them. | The same |
| A reverted voter and a lagging one form a majority. | The watermark, from which voters were exempt | It applies to voters too. | `VoterBelowItsWatermarkCountsAsReverted` |
| New: only the primary is reverted, and appends a few records. It then follows its successor with different bytes under equal LSNs. | The successor has more records of the ballot than their author. | The former primary erases its copy. | `RevertedPrimaryTest` |
| New: that primary keeps its role beside a lagging follower. | The other follower's longer log, which only caused a reconnection | The primary resigns, and stops being a voter. | `PrimaryResignsBeforeAFollowerWithALongerLog` |

**Fixed later, by [digests](log-digests.md),** which replaced most of these checks. A primary that regained its log length stayed undetected if it crashed or was deposed
before a manager answered it, reported exactly the same LSN again, or restarted before it met its successor. Clients and other nodes checked nothing.

**Rejected.** A former primary could always truncate to its last acknowledged record. It would then forget records that may be persisted, which a voter must not.

## KB7(a) and FORCE1: reverted disks

| Attempt | Result |
|---|---|
| Other nodes keep a durable overwrite of an update that the reverted node lacks. | Failed. If the other node has not logged the watermark, its log equals that of a power failure before the first update was durable, in which both must be undone. |
| The durable result waits until that watermark is logged. | Rejected: one more sync on the commit path, and it only adds a disk to the set that must be reverted. |
| An abort waits until another participant has logged it. | Rejected: in FORCE1 that participant is unreachable, which is the reason for the abort. |
| `resume` aborts open votes. | Failed [before](bugs/FORCE1-FORCE2.md): it loses durable updates after a plain power failure. |
| A restart first asks the connected clients for their proofs. | [Fixed](client-witnesses.md). A client that does not answer within the timeouts still stops the node only after it has started to serve. |
| A client that reaches no manager sends its proof through a replica. | [Fixed](client-witnesses.md). |

## KB22: a backup without an added node

| Who knows of the node | Result |
|---|---|
| The backup's file, a running replica or a manager's state | Already used. |
| Only the manager's file | Already used: the restart waits for that node, so no primary serves the backup. A test now shows it. |
| Only a connected client | Fixed. The client sends its persistence proof for each node that a membership lacks, and the manager refuses the backup's marker. A client that has seen no data record of the node persisted sends nothing. |

**Failed attempt.** The first version also sent the proof of the record that starts a ballot. No server need remember such a term, so the manager took it for an abandoned one, and
stopped a node that had lost nothing. One of 12,000 simulator seeds showed it (`ClientStopsNoAddedNodeThatHadPersistedNothing`).

## KB18: an early result older than 200 ms

| Cause | Result |
|---|---|
| A stall that starts after the last sync | The proof holds. |
| A partition alone | The issue was wrong. A majority has the record in memory, and syncs it without a further message (`PowerFailureAfterAPartitionUndoesNoEarlyResult`). |
| A partition that leaves a follower with a slow or stalled disk | Fixed. The primary knew that disk's latency, but used only the past syncs of the majority. Each heartbeat now takes the latency of the reachable majority (`SlowMajorityTest`). The two heartbeats that detect a partition remain, like an unforeseen stall. |
| A burst on a disk below about 20 MiB/s | Fixed. The 4 MiB [follows the measured write rate](early-backlog-limit.md) (`SlowDiskBurstTest`). |

## KB17: a stopped clock

| Attempt | Result |
|---|---|
| A clock that counts a suspend | Already used: `CLOCK_BOOTTIME`, read again just before the result. |
| Polling the sockets before the result | Failed. A paused machine has received nothing, and a node that loses power sends nothing. The test had let the close of the connection reach the client, and now does not. |
| A round trip before the result | Failed. The pause can follow it, and it doubles the latency. |

## A test that depended on its seed

`PrimaryKeepsWaitingAfterAResetOfItsOwnConnections` failed after the restart rule was rewritten. After the reset, the primary reconnects to its follower and
to the manager in a random order. If the manager is first, it elects the follower, the third replica catches up from that one, and the stop
correctly ends early. Of 200 random sequences, that happened in 126 on 0.4.0 and in 109 afterwards, and the node served without loss in all 400.
The test was wrong. A wider partition made it pass, but only through the election, so each order now has its own test.

## Cost

No fix adds a message or a sync to a commit. `CurrentBallot` carries a list of usually one LSN in place of one LSN. Not measured.
