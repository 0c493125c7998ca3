# What the simulator found, and how it was made to find more

## Bugs

Seed numbers are omitted: each change to the generator renumbers them.

| # | Symptom | Rate | Cause | Fix | Why earlier tests missed it |
|---|---|---|---|---|---|
| 1 | An early acknowledgment was given 323 ms after the crash that undid it (`rollback_without_crash`). | 1 in 30,000 | The client judged the age of its points by the pass's cached time. It had been paused after the reply arrived. | It reads the clock before an early acknowledgment. | The pause must fall between the arrival of a reply and its handling, while the node loses that tail. |
| 2 | A follower stayed at `catching up` for good. | 16 in 30,000 | The last piece of a checkpoint copy is answered by `Follow`, not counted. After a second copy on one connection it stayed in the flow control window. | The window restarts with each copy. | It needs the log to be recycled during the copy, and a window of about one piece. |
| 3 | One disk fault left a node waiting for an operator. | 3 in 30,000 | A lagging follower erased its copy before importing, and then counted as a second lost disk. Exporting a checkpoint is also when a primary finds latent damage, so the two go together. | The follower stays an intact voter during its copy. | Tests had one lost disk or one lagging follower, not both. |
| 4 | The same seed passed or failed. | | A primary that stepped down closed its connections in hash table order. | It closes them in token order. | Harmless in production. There was no determinism test yet. |
| 5 | After a failover, one client stalled for 2 s. | 23 in 20,000 | The failure entry reached the client before the new primary, which refused it. The client then tried the node's first replica: the silent machine that had just failed. | It keeps asking a primary that refuses, 5 times. | With equal delays the primary wins the race. |
| 6 | After a failover, a client stalled until its TCP keepalive. | 74 in 20,000 | Its manager had lost power earlier. A subscriber never sent anything, so it did not notice, and missed the failure entry. | A minitransaction that is 0.5 to 1 s old makes the client probe the manager. | Tests killed managers, which closes the socket. |
| 7 | A node with two usable copies held no election. | 1 in 14,000 | A follower whose primary lost power in mid-copy kept waiting for the next piece, and reported no intact copy meanwhile. | It reports the copy as intact during the import. | The simulated keepalive, at most 5 s at first, ended the wait. The real one takes 30 to 60 s. |
| 8 | `wait_until_durable` never returned. | one seed | As in 6, but only an early result was pending, and the node had moved to a new address. | The probe also covers results that are not durable yet. | The fix for 6 looked only at running minitransactions. |
| 9 | A new primary never brought its followers up to date. | 1 in 15,000 | Its disk had stalled while it read the log for them. Only syncs counted toward a stall. | A blocked read also causes a hand-over. | Stalls ended by themselves until lasting faults were added. |
| 10 | A primary with a stalled disk kept its role, and updates waited for good. | 3 in 300,000 | Updates were waiting for a lagging checkpoint, so no sync or read was pending. | A checkpoint that blocks updates and does not advance is a stall. | The stall must begin while the checkpoint lags. |
| 11 | The same, while one follower was copying the checkpoint. | 1 in 300,000 | That follower did not count toward the healthy majority that a hand-over needs. | It counts, if another follower has caught up. | It needs a lagging follower and a stall at once. |
| 12 | A node went through 480 ballots without serving. | 2 in 300,000 | The first fix of 10 and 11: a checkpoint that waited for the followers looked like a stall, and each hand-over interrupted their copies. | That wait is not a stall. | It existed for minutes; the next search found it. |

Bug 1 breaks P4; 2, 3 and 7 to 12 cost availability. No seed has shown lost durable data or a wrong read. Bugs 5 and 6 never
failed a check. They came from a one-off run that failed every seed whose clients needed more than
1.2 s after one lasting fault: 97 of 20,000 seeds did, and 9 of 13,762 after both fixes. Of the five
of those that were traced, four waited 2 to 3 s for a manager, which matches its adoption and
reconnection timeouts. In the other a primary's disk stalled and it handed over only 4 s later.

For 3, a first fix marked the erased copy as superseded, so that it counted toward the intact majority
but did not vote. It passed 100,000 seeds. Keeping the follower a voter needs no new state and also
survives the loss of the primary, so that replaced it.

## The first million seeds

Commit `c24f7f8` ran 1,000,000 seeds (325 million operations, 8.8 million replica crashes) in 252 CPU
minutes. No checker saw a wrong answer, but 19 seeds made no progress. By their faults, 8 were bug 8,
10 were stalled primaries (9 to 11), and one was the last false alarm below. After the fixes, 300,000
seeds pass; the million has not been repeated. An earlier version also passed 8,000 seeds under ASan and
UBSan.

## False alarms

- Comparing whole `NodeState` snapshots failed every replicated seed: a primary knows its own persisted
  LSN and its followers do not. The check now compares the image and the tables.
- "An outcome is dropped only `client_expiry` after its submission" failed 71 of 20,000 seeds. The
  traced client had been silently disconnected before it submitted, so the check was removed.
- The progress check once began while a deposed primary still believed that it served.
- One seed got a full disk error 16 ms after space was freed. Storage repeats a failed write only after
  100 ms, so the progress check now begins after that delay.

## Uniform faults are too weak

The first version drew fault kinds uniformly and passed 100,000 seeds. Disabling one rule at a time
showed what that was worth. Failed seeds per 1,000:

| Disabled rule | Uniform (6,000 seeds) | With its profile (2,000 seeds, or until 300 failed) |
|---|---|---|
| `read_lease` | 0 | 412 |
| `read_lock_resolution` | 0 | 22 |
| `recovered_vote_sealing` | 0 | 5 |
| `lease_expiry_before_failover` | 0.2 | 122 |
| `persist_log_before_checkpoint` | 0.2 | 4.5 |
| `failure_log_first` | 0.3 | 42 |
| `read_failover_check` | 0.3 | 17 |
| `persisted_revocation` | 1.7 | 15 |
| `vote_sealing` | 2 | 40 |

- A stale read needs a client that only reads, on the deposed primary's side of a partition. Sessions
  with mixed work blocked on their first update.
- `recovered_vote_sealing` was enforced twice, since recovery starts resolution, which seals. The
  switch now leaves those votes to the sweep.
- A fuzzy checkpoint overtakes its log only if single disk operations are slow. Stalling the whole disk
  stalls both.
- Line coverage showed that no seed served a request while the image was loading, because reads were
  faster than an election. A third of the seeds now have slow reads.

Half of all seeds now use a profile, so the ordinary search has this sensitivity too.

## The last failure in a million seeds

Seed 808486: refusals from managers during their election counted as failures, and so raised a client's
timeout for the next manager to 8 s. The client spent them on a dead machine, missed a failover, and expired.
Only timeouts lengthen the timeout now. The check that caught it had been removed as too strict, and was
restored in review.

## The checker's design

The obvious way to learn the serial order is a sequence counter in every minitransaction. That would make
all of them conflict and hide every dependency tracking bug. Reading commit order from the logs would
trust the code under test. So each update writes private receipts, which conflict with nothing, and the
order is inferred from values that name their writers.

## Images on disk and the final comparison

After followers could keep their image on disk, 7 of a million seeds failed with `replicas_differ`. No byte differed. The check returned at the first
image that was not loaded, so it requested one load per poll, and those seeds had more such images than polls before the timeout. It now requests
all of them first, and its message names the condition that failed. The timeout and the comparison are unchanged.

## A watermark that no follower got

With that check repaired, seed 348737 failed: a follower kept one speculative commit that its primary had retired. A primary logs the persisted LSNs that it learns 20 ms
later. This one stepped down in between and was elected again with its memory intact, so it never saw the LSN as new. No result was wrong, and the next watermark of that
peer would have freed the commit. A new primary now logs all the LSNs that it knows. The defect was in 0.1.0 too; it needs a step-down within those 20 ms, a re-election, and no later traffic.

## A failback without end

At commit 00aed8c, seed 478254 of a million kept 32 outcomes after the run. Both nodes were handing over every 5 s. The preferred replica answered just after the election's grace period, 100 µs in that seed,
so the old primary won again. Each hand-over also closed the peers' connection just before the request that would have freed the outcomes.

With the default of 20 ms, that needs a preferred replica that is much farther from the manager than the others, and then it never ends. Waiting longer in every failback would lengthen the gap when
that replica has just frozen. So only a failback that directly follows another waits, for up to 500 ms. With that change alone, the seed passes.

## A manager's move that nobody could approve

At commit 94bdcf9, seed 31008645 emptied the disks of both standbys, and moved the third manager while it still led. The two empty managers elected no leader and approved
nothing, as documented: they cannot know that no other state exists, so that move needs `--accept-data-loss`. The simulated operator passed the option only if no manager led before the move.
It now also does so if, after a revert, no other manager's disk holds a state. It still tries without the option for 10 s first.
