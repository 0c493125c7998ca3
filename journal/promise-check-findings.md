# The promise check: design and findings

The simulator runs the production protocol code, so it shares that code's idea of a disk, a socket and a
result. The promise check was written from the documents alone, and runs real processes.

## Findings in the product

| Finding | Cause | Fix | Why earlier tests missed it |
|---|---|---|---|
| A failed masked compare returned the bytes outside its mask, which the API documents said were zero. | The node returns, locks and depends on the whole range. The header, written before the node, said otherwise, and the API page and the Python package copied it. | The documents now say that all current bytes are returned. The check verifies all of them. | Probably because no test compared the API documents with a real node: it appeared in the first run of the two together. |
| After two stopped clients had each requested 512 MiB of reads, a primary kept 268 MiB resident. | glibc raises its mmap threshold after a large free, so later replies came from the heap and stayed there. | Resident memory now returns to 14 MiB. | The simulator does not measure resident memory. With one replica no reply waits for a lease, and memory returned to 12 MiB. |
| The same test peaked at 268 to 299 MiB with `max_buffer_bytes` at 64 MiB. | Replies that wait for a lease count against a second setting, `max_queued_request_bytes` (256 MiB). | No code change: the bound is the sum of the two, as `docs/security.md` says. The test now sets each to 32 MiB and keeps its limit of 256 MiB. | The test assumed one setting before the second was documented. |

No run broke P1 to P6. The simulator had already run its first 100,000 seeds, and the first full campaign,
of 606 faults, passed.

## Does the check detect anything?

Each history check has a planted violation in `test_checks.py`. To test the faults and the workload too,
a scratch build took `disabled_safety_rule` from the environment. Each rule got one run of 60 faults
(`--rate 2000 --seed 5000`), with three replicas for S12 to S14 and the checkpoint rule, else with one.

| Rule switched off | Reported |
|---|---|
| `kForcedAbortFence` | `atomicity`, `lost_update` |
| `kRecoveredVoteLocks` | `partial_read`, `serializability` |
| `kOutcomeRetention` | `atomicity`, `durable_survival` and six more |
| `kDependencyInheritance` | `dirty_read` |
| `kSessionDependencies` | `session_prefix`, `silent_loss`, `exact_notice` |
| `kLossCheckBeforeMerge` | `atomicity`, `durable_survival` and six more |
| `kReplicateBeforeReply` | `rollback_without_crash` |
| `kReadConfirmation` | `real_time_order` |
| The other 12 | Nothing in 60 faults |

Longer runs on those 12 were not tried. Some cannot show here: `kExpiredClientUnknown` needs a client that
is away for 120 s, and `kSpeculationLimit` matters only after a stall, which the check counts as the
start of the failure (`test_disk_faults.py` tests that limit directly).

## Decisions

**Markers in the data.** A killed client leaves operations without a result, and inferring their fate from
later reads is ambiguous and slow. One bit per operation on each modified node makes the survivors exact, so
atomicity, survival and notices become set comparisons. The cost is that every update has a masked
write item. On a model history of 1,000,000 operations, building the history took 28 s and the checks 59 s.

**A FUSE file system for disks.** The log is written with `O_DIRECT` and `O_DSYNC` through io_uring, which a
preloaded library does not see, and SIGKILL keeps the page cache. `fault_disk` holds each sync for 2 ms
and reverts unsynced sectors and directory entries. It freezes before the kill, so that no process can react
to an error that a real power loss would not deliver.

## What failed in the check itself

| Attempt | Result | Replacement |
|---|---|---|
| libfaketime for clock steps | A server aborted on `timerfd_settime` with `EINVAL` after a step of one hour. The abort appeared only under libfaketime, which also wraps that call. | `fault_clock` offsets only the wall clock. |
| Power loss on a 2 ms disk only | In 112 faults, no undone result was older than the failure, so the 200 ms bound was hardly tested. | `lose_power_on_slow_disks`; the oldest is now 56 ms. |
| Allowing a rollback after one crash plus a partition | Weaker than the guarantee. | Only the crash of a majority of one node's replicas permits one. |
| A TCP proxy to capture requests for mutation | The client learns the real addresses and bypasses the proxy. | `strace` on a real client. |
| Replaying mutated captures as they were | Passed, but the node refused 4,838 requests and committed none: the token belongs to a connection. | The replay substitutes the new token, and the test asserts that replays commit. |
| Overload with the default keys of `bench kv` | Goodput was 0.55 to 0.62 of the peak. At depth 4,096 the benchmark spent 44% of its time choosing keys, and the servers were nearly idle. | Many uniform keys, and all servers on one core. |
| One depth as the peak | Ratios of 1.5 to 3.4, so the offered load was not 4 times the real peak. | The better of two depths. |
| Waiting for `available` after a full disk | A write was still refused with "No space left on device". | The check waits for `healthy`. |

## Review of fault tests that changed after a failure

A model that wrote none of these changes checked whether each replacement is as strict as the original.

| Change | As strict? | Reason, and action |
|---|---|---|
| 30e4d00: two replica scenarios wait for their premises | Yes | The assertions are unchanged, each wait fails at its timeout, and no document promises either premise by a deadline. On real processes, a connected client used the new range and nodes right after `enlarge` and `add-nodes` returned. |
| 8bbf995: the simulator's tables get the keepalive time to drain | No | Locks and votes got up to 75 s instead of 15 s too. Now only a client's own entries wait, and only for the new 60 s keepalive. |
| 98fa12e: a healed cluster may return an unknown outcome | No | It allowed that for any `client_expiry`. The earlier condition is back. The same commit's longer operation timeout is harmless: the progress limit, halved to 15 s, expires first. |
| 0620142: it may do so if `client_expiry` is under 1 s | Yes | That is the documented exception, and the safety checks still cover the operation. |
| 8c960f0: two serving replicas are unhealthy | Yes | The state must now end within the progress limit. |
| 24be683: 100 ms for the full disk retry | Yes | The simulated fault ends before the replica can see that it has. The wait is that fixed delay. |
| 2f765ee: the mount tests stop with SIGTERM | No | The exit on unmount was left untested, and a `stat` after the signal could wake a process that had missed it. The `stat` is gone (200 of 200 mounts exited without it), and a new test unmounts in a private namespace. |
| The memory test sets `max_queued_request_bytes` | Yes | The configured total (64 MiB) and the limit (256 MiB) are unchanged. The old settings allowed 320 MiB of buffers. |
| The full disk test waits for `healthy` | Yes | `healthy` implies `available`, and the write after it still gets no retry. |
| Overload with uniform keys and pinned servers | No | Pinning and the better of two peaks are stricter, but the check lost its only uneven load. `--workload fs` adds skew and conflicts. |
| The masked compare returns all bytes | Yes | Every returned byte is checked against the writer's tag, and the expected bytes outside the mask still differ from the stored ones. |

In a run of 8,000 simulator seeds for this review, seed 4944 hung. A primary's disk stalled while updates waited for a
checkpoint, so no sync was pending and it never handed over. 82ccf05 fixes that.

Both stricter checks then found something:

- The restored condition on unknown outcomes failed seed 808486. Refusals during an election had raised a client's
  manager timeout to 8 s, which outlasted `client_expiry`. d00b1c7 fixes that.
- `overload --workload fs` misses its goodput target; `docs/guarantees.md` has the figures. **This is open.** In one
  further run with three replicas and all 13 servers on one shared core, the rate fell from 12,742 updates/s at depth 64
  to 5,447 at depth 1,024, and to 4,363 with 60,000 offered. Attempts per commit stayed at or below 1.25, so it is
  no abort storm. The failure epoch rose from 4 to 10 without a fault, so needless failovers probably contribute.
  They cannot explain the miss with one replica. No profile was taken.

### Checks outside the campaign

Each ran with one replica and with three. None found a defect.

| Check | Size per mode |
|---|---|
| `test_shared_session.py` with `POWER_LOSS_COUNT = 60`: six threads per session | 35,000 to 39,000 updates, of which 1,700 to 2,100 were lost and named in notices |
| `record` during `add-nodes`, `enlarge`, four `replace` and five `backup`; then `check` | 46,700 operations, no rollback |
| Each backup restored and checked against that history, with later operations as unknown | Atomic, serializable, a prefix of each session, and with every earlier durable result |
| The command line and the Python package with valid, boundary and invalid input | About 60 Python calls; about 55 commands over both modes |

## Version 0.2.0

The check gained proxies, large items, followers on disk and scripted scenarios; `docs/promise-check.md` lists them.

| Finding in the product | Cause | Action | Why earlier tests missed it |
|---|---|---|---|
| A healthy-looking node became unavailable after one crash. Bits had been flipped 8 s earlier in the checkpoint of its follower on disk. That follower had the longest log, was elected, found the damage and stepped down. | A follower on disk reads a cold chunk only when the scrubber reaches it, at one chunk per 5 s. In 0.1.0 it would have served from memory. | None in the code: two of three replicas had failed, so waiting for the old primary is right, and no answer was wrong. `in_memory_replica_count = 3` avoids it. | A restart used to verify the whole checkpoint, so injected damage never outlasted its episode. |

| What failed in the check itself | Result | Replacement |
|---|---|---|
| Requiring a failover while damage from an earlier episode remained (the finding above; seed 7100 of a run of eight fault kinds) | A false `progress` violation. | `remove_latent_damage` erases a replica whose damage outlasts its episode, which restores the old premise that an episode starts with intact disks. Seed, workload and limits are unchanged. A model that did not write the change reviewed it. It acted 7 times in the next 202 faults. |
| Matching the word `healthy` in the old tool's output, which prints `healthy:` | All four upgrade runs timed out. | A prefix match. |
| Moving a manager to the host of its etcd peer | `replace` refused, correctly. | The manager and its gateway move to a host without a manager. |

**Coverage counters.** A client that leaves its proxy stays direct, so one `kill_proxy` would have turned the rest of a run into a
test of direct connections. Most proxy faults are therefore followed by new clients, and each report counts the clients
that had a proxy connection when an episode began: 685 of 916 in the first campaign, where three quarters is the maximum.

**Promoting the follower on disk.** The final state comes from the primaries, and a plain failover prefers the follower in
memory, so a wrong image on disk could stay unseen. The check drops the packets to the other follower, commits one
update and kills the primary. It does so as a fault, and on every node before a second read of the final state.

**Large items.** The registers repeat their writer's tag, which cannot reveal exchanged frames. The two large ones hold a
SHAKE-128 stream of the tag instead.

**Wide updates,** checked once on 65 nodes: of 20 early-mode updates each, none of 64 nodes and all of 65 were reported as durable.

**Cost.** `test_campaign.py` took 55 s before and 61 s after, in one run each on eight shared cores. The scenarios take another
minute, and stay out of CI, where the integration tests cover the same features without a recorded history.

No run of this version broke P1 to P6: about 2,900 faults while the code changed, and 2,722 on commit e749033.

**Several hosts.** A fault tool reports a power loss only to within 0.3 to 0.7 s, too coarse for a 200 ms bound. Each server host
therefore overwrote a timestamp every 5 ms in a file that survives, and its last value was the crash time. Hosts that lost power together
stopped up to 134 ms apart; the episode took the earliest.

### Review of changed fault tests

A model that wrote none of these changes read every changed line of the existing tests since 0.1.0. No limit, timeout or seed was loosened.

| Change | As strict? | Reason, and action |
|---|---|---|
| 91dce15: the simulator's final check loads all images at once | Yes | It compares the same bytes and tables within the same timeout, and an image that never loads still fails. The polls grow geometrically, so one load per poll ran out of polls, not of time. Seeds 171637, 423592 and 124235 now pass. |
| 7b8a8c3: a rollback test asserts a waiter's commit in place of freed locks | No | It left the case without a waiter untested. `SweepFreesTheLocksOfAnAttemptThatWaitsForOldPoints` has the old assertions again. |
| The storage crash test and the simulator draw the image's location and more options | Nearly | They reach more states with the same number of runs, so each old configuration gets fewer: half the rounds in the crash test. |
| The fuzz step draws its seed; the interrupt test keeps Python's handler | Stricter | |

### Review of the damaged backup test

`test_unsafe_backup_and_restore_requests_are_refused` flipped a bit at offset 100 of a backup's log, and failed when the restore
succeeded. 365aeb6 flips bits in the frames' contents instead. A model that did not write that change reviewed it.

**Cause, confirmed.** The backup writes its first batch, 92 bytes with the frame header, as a frame of its own if the next reply comes
after that write has started. Offset 100 is then block padding, which no reader uses. Of 300 backups, 19 had this layout, and
exactly those 19 were restored after the flip. `inspect` gave the same report with and without it. In each of nine layouts, a flip in
any byte of a frame up to the last record was refused. The product was right and the test wrong.

**Why it was missed.** The first failure was followed by about 30 passing runs and written off. At one failure in 16, that happens
14% of the time. Nobody looked at the file, which shows the cause at once. The layout depends on timing: with
`--max-rate` at 150 to 400 bytes per second, all 48 backups had the short first frame.

| Change | As strict? | Reason, and action |
|---|---|---|
| 365aeb6: a flip in every eighth byte of the frames | Stricter, but it could fail wrongly too | It requires the same error, and no directory, after each of 30 or more flips. It took an empty frame for the end of the log, though a backup that pauses for 100 ms writes one between its records. In all 48 slow backups it saw 92 bytes, which fails its own length check. c72e153 reads past such frames, and flips every fourth byte. |

| Planted defect | Offset 100 detects it | 365aeb6 | c72e153 |
|---|---|---|---|
| The batch checksum is not verified | 0 of 5 runs | 5 of 5 | 5 of 5 |
| The frame header's checksum is not verified | 1 of 5; it also fails without a defect | 5 of 5 | 5 of 5 |
| A log that ends before the cut is accepted | 5 of 5 | 5 of 5 | 5 of 5 |

### Repeated runs of the test suite

The whole pytest suite then ran 19 times, on two cores or with three to six workers on four, beside other load. Most of its tests
with real processes ran 13 more times, with up to 12 workers on four cores. The unit tests that use real time ran 35 to 581 times each.

| Failure | Cause | Action | Why earlier runs missed it |
|---|---|---|---|
| `KeyError` on a replica's statistics, in two tests; 5 of 25 runs of one | In the product: an unrequested report replaced the polled one in the manager. While one follower was paused, 36 of 108 healthy replicas had no statistics. | 05df5fe; then 0 of 108. | The window is the duration of a poll, which is short on an idle machine. |
| `statfs` lacked the space of an unlinked file, in 13 of 28 runs | In the product, from 3da401f: the request passed the kernel's forget. | 21af8a7; then 0 of 2,250 calls, where 93 had failed. | The test made one call, and most calls were right. |
| UBSan reported an invalid vptr in `DescriptorShortageTest`, in every run | The check opens a pipe to probe memory, which failed with `EMFILE`. | Those two tests run in the release and TSan builds only. | The test was new, and passes without UBSan. |

Reading the tests found these, none of which had failed:

| Defect | Action |
|---|---|
| Each pytest worker with a campaign test ran all eight campaigns, and discarded the violations of the others. | Each test runs its own. |
| The test of followers on disk passed if no replica was a follower, and could compare a replica with itself after a failover. | It requires a primary and two followers in one status. |
| An exception in a test's load thread was only a warning. | It is an error. |
| Ports were probed and then released, and a proxy counted as ready before it listened. | Tests reserve a subnet or a port, and wait for the listener. |

Some tests still need the machine to respond within a fixed time: 100 ms between the freeze and the early write in
`test_disk_faults.py`, and 300 ms in the short runs of `test_bench.py`. None of them failed.

## After the changes to failover, compaction and log segments

### Does the check reach them?

A scratch build logged each pass through the new code. The existing faults reached most of it, but hardly a query to a primary
that is still loading: the images are small, so that state lasts a millisecond.

| Event | 102 random faults | 164 `load_image_slowly` during upgrades | 80 random faults on 16 nodes |
|---|---|---|---|
| A revocation is sent before the Welcome | 76 | 81 | 59 |
| A loading primary postpones a client's query, a peer's query | 5, 0 | 33, 40 | 9, 0 |
| A loading 0.1.0 primary refuses a client's query, a peer's query | | 28, 9 | |
| A peer connection opens in its turn | 172 | 92 | 1,383 |
| A follower connects during an election | 209 | 101 | 560 |
| A client returns to its proxy; `fail_proxies` also requires it | 1 | 0 | 3 |
| Deltas are merged | 1,007 | 2,063 | 1,703 |
| A segment is removed in steps, or taken back | 505, 8 | 1,339, 26 | 995, 16 |
| A reserved descriptor is used | 3 | 0 | 4 |
| The reserve is empty | 0 | 0 | 0 |

Version 0.1.0 calls such a query malformed and closes the connection. The sender reconnects and waits for the Welcome, so that
costs only time. The first `load_image_slowly` was a power loss with slow reads: 40 of them gave one refusal and no query of a peer.
A primary delays its Welcome only for open votes, and a peer queries only for a dead client. The fault now stalls the syncs first, keeps
the written votes by killing the node instead, and kills two clients half of the time.

**Merged deltas** ran often, but the workload would overwrite most lost lines before the final read. `images` compares cold data.
It reported each of three planted defects within 12 s, and nothing for the same seed without them:

| Planted defect | Replicas | Wrong bytes |
|---|---|---|
| A load does not mark the lines of its deltas | 1 | 368,617 |
| A merge omits lines of zeros | 1 | 63 |
| The deferred writes of an unloaded chunk are not marked | 3 | 5,099 |

**The mount,** checked once: eight threads raced `open`, `O_PATH`, `link`, `unlink`, `rename`, `rmdir` and `statfs` through 30 failovers.
About 4,700 operations gave right contents or `ENOENT`, and `fs check` found no unlinked inode left.

### Findings in the product

No run broke P1 to P6: about 3,700 faults while the code changed, 1,663 on a38d5d6 and 1,304 on 7ed034e.

**Freed heap stayed resident.** With three replicas, a soak of 15 minutes at b62c34e missed `flat_resources` narrowly (42 to 58 MiB), and one of
21 minutes at a38d5d6 clearly (58 to 87 MiB). In the second, all replicas of one node grew by 1 to 2 MiB/s for two minutes, up to 172 MiB, and fell at each trim
of the minute. Afterwards their heaps held 5 to 9 MiB, so it was no leak. 7ed034e trims when the resident part of the heap grows; see [large-items](large-items.md).
The same soak then passed, with a peak of 75 MiB, but by only 0.3 MiB on one replica. Only one soak had had such a burst, so one run does not show that the change caused the pass.

What starts such a burst is unknown. It coincided with manifests of 4 to 6 MiB, and lasted as long as `client_expiry`, which suggested the large
reads of a killed client in each checkpoint's state. Clients that exited after one to three reads of 2 MiB did not reproduce it. Soaks of 17 and 16 minutes with
all nodes up, side by side, passed and peaked at 85 MiB on both a38d5d6 and b79cd85. In those, the mean still rose from 40 to about 65 and 55 MiB, which [heap-fragmentation](heap-fragmentation.md) explains.

**Goodput under overload** missed its target in 8 of the first 12 runs of 7ed034e, after 0 of 12 on a38d5d6; other programs kept the VM busy during both. Runs side by side with one replica
show no consistent difference between the commits. The misses stay open, and `docs/guarantees.md` counts all runs.

| Side by side | `kv` | `fs` |
|---|---|---|
| a38d5d6 | 1.13, 0.88, 1.05 | 0.80, 1.06, 0.64 |
| 7ed034e | 1.01, 0.77, 0.86 | 0.90, 1.14, 1.38 |
| b79cd85 | 1.93, 0.98, 1.02, 1.20 | 0.99, 0.73, 0.83, 0.88 |
| 7ed034e | 1.97, 1.09, 1.02, 1.08 | 0.81, 0.69, 0.82, 0.99 |

### What failed in the check itself

A model that did not write them reviewed the last two replacements.

| Attempt | Result | Replacement |
|---|---|---|
| In `images`, restarting a lagging follower while the primary stays down | The node waited, as documented: a restarted replica is no voter. | All three start, the primary with an empty disk. |
| `damage_idle_replicas` took a passing `inspect` for a repair | A `KeyError`: the erased directory passes too, and the replica has no storage statistics during its copy. | It also waits until the replica reports no problem, within the same 60 s. With syncs of 100 ms the old one failed 2 of 3 runs, and the new one none. |
| One soak sample per churn interval | Two soaks of 15 minutes reported that `kept_outcome_count` grew from about 200 to 350. The table is a sawtooth of 130 to 550 entries with a period of 4 s, which samples 4.15 s apart aliased to two minutes. A quarter of a 30-minute soak's phase covers that wave; a shorter one does not. | Eight samples per interval, with the same limits and workload. |

### Review of changed tests

A model that wrote none of these changes read every changed line of the existing tests since b79cd85. No limit, timeout, workload or seed was loosened.

| Change | As strict? | Reason, and action |
|---|---|---|
| 5b87ce4: a loopback subnet per test instead of probed ports | No | No test passed `--base-port` to the current `init` any more. `test_init.py` does again, and asserts the port. |
| cf7ef90: direct connections move to a later proxy | Nearly | The behaviour changed on purpose, but the test no longer required exactly one link from the client. That assertion is back. |
| 387422b: followers on disk | Stricter | It needs one primary and two followers in one status. A missing statistic is now waited for; 05df5fe has its own test for lost statistics. |
| 387422b: backup, large items, interrupt, proxy socket, shared helpers | Yes, or stricter | Every backup has a durable update before it, a short read fails, an exception in a thread fails, and most packaging commands get 120 s instead of 600 s. |
| 985c080: one campaign per test | Yes | The same seeds, fault groups and counts. The two new faults join two of the groups. |
| 92cb448, 6d69b6e: the pass interval's limit is a parameter | Yes | The product's limit changed on purpose, and the test now asserts equality with it. |
| 7e0f3df: the descriptor shortage tests skip the sanitizers | Yes | They are new, and run in the plain build. UBSan needs a descriptor itself. |
| 1cf5796, 32856c1, b71bbbf: reserved ports and renamed helpers | Yes | No assertion changed. |

## Version 0.2.1

A model that wrote none of the product changes since 0.2.0 read them, and found none that loses data or gives a wrong answer.

### Does the check reach them?

| Change | Coverage |
|---|---|
| Waiters that run over several passes; the sorted backlog | `max_requests_per_pass = 1`, in half of the clusters and 30% of the simulator's seeds. |
| Growth of the image without a descriptor | No fault used `enlarge`, so `enlarge_nodes` is new. The kernel here moves several mappings at once; only `sparse_memory_test` has the behaviour before Linux 6.17. |
| The truncation of the last log segment at a start | 19 times in 122 faults, nearly all of them crashes. Neither test disk undoes a truncation. |

The truncation removes only bytes after the last valid frame, and is synced before the next segment starts. If a power loss
undoes it, the directory is therefore as it was before that start. To test this, a scratch build truncated at every start,
and its simulated disk undid 70% of the unsynced truncations of any file. 6,000 seeds passed, with 3,344 undone truncations, and so did those 122 faults.

### Review of changed tests

No limit, timeout or seed was loosened. The other edits of existing tests only add cases or helpers.

| Change | As strict? | Reason |
|---|---|---|
| 825efb8: `UpdatesWaitForOneCheckpointAfterACutOfTheLimit` replaces `LogFromBeforeACutOfTheLimitBlocksNoUpdate` | Yes, for a changed contract | The old test asserted the exemption that let the log grow without bound. The new one asserts the wait, its end after one checkpoint, and the exact limit from both sides. The changelog names the wait. |
| da1c907: `VoterPassesTheBacklogOfSingleParticipantRequests` compares 8 bytes | Stricter | The limit rose to 512, whose low byte is 0, so one byte would also pass if no update had run. |

### Runs

No run broke P1 to P6: 305 faults on ab3f40a, which has the same product code, and 1,614 on c9c1c8d. One run failed.

| Failure | Cause | Action |
|---|---|---|
| Seed 18020 of the campaign: `unexpected_exit`, a client ended by SIGHUP, after 42 faults | The campaign ran in the background, and its shell exited during the one second for which `pause_client` had stopped that client. Two `sleep` processes that were started in the same way reproduce it: the stopped one gets SIGHUP, and the running one survives. | None in the code. Servers were started on a copy of the kept disks, and the history of 27,455 operations passed `check`, with the teardown recorded as a crash. One replacement run of that seed passed. |

## Batches on exhausted bitmaps

A model that wrote none of 43b3330..ffb8ba6 read it, and found no wrong answer, lost wake-up or wait cycle inside a node. A waiter is attached only to a
holder or to a strictly earlier position, and a position only moves forward in the queue, while its request is attached to nothing.
No test edit loosens a limit: `access_test` compares positions instead of priorities, and gains an assertion.

No run of ffb8ba6 broke P1 to P6, in 1,464 faults. A scratch load of 36 sessions on a bitmap of 16 bits compared the bitmap with its owners' records throughout.
Its 596,000 operations, with 231 kills and pauses, had no mismatch and no timeout of 3 s.

### The delay of a single-node free

One session updates one bit of an exhausted bitmap every 10 ms. Each cell covers one 10 s run per replica mode, on a shared 32-core VM.

| Other load | Median, 43b3330 | Median, ffb8ba6 | Maximum, 43b3330 | Maximum, ffb8ba6 |
|---|---|---|---|---|
| The holders' other node is paused for 2 s, three times | 1-2 ms | 1-2 ms | 12 ms | 70 ms |
| The same, with their coordinator paused too | 1-2 ms | 2 ms | 13 ms | 84 ms |
| That node is killed instead | 1-2 ms | 2 ms | 85 ms | 57 ms |
| 32 sessions allocate, and always fail a compare on another node | 1-3 ms | 7-8 ms | 16 ms | 90 ms |
| 256 such sessions | 4 ms | 58-62 ms | 52 ms | 890 ms |

A failed node therefore does not stop frees. Members that abort return their bits, so their batch need not end before its span of 2 s.

`test_exhausted_bitmaps.py` keeps the case of a paused node. It fails on a scratch build that never marks a holder as stalled.

### A repair that is not counted

Seed 20305 of `damage_idle_replicas` failed `damage_report`: a follower passed `inspect` again with `damaged_chunk_count=0`.

The scenario assumed that an idle replica starts no checkpoint. An idle node still logs up to six records after the bit flips, which can
reach the check's `checkpoint_log_bytes` of 256 KiB. The counter belonged to the scrubber, so damage that a checkpoint met first was not counted.

| Runs | Failures of `damage_report` | The replica |
|---|---|---|
| Seed 20305 | 1 of 1 | Had its image in memory, and logged no damage. A checkpoint that replaces the extent from memory would explain it, but that was not observed. |
| Seeds 20500-20535, with the counters printed | 1 of 36 | A follower on disk, 32 KiB below the limit. It logged the damage between two reads of the scrubber, and copied its node. |
| Seeds 20600-20611, with the log padded to within 8 KiB of the limit | 1 of 12 | A follower on disk, 4 KiB below the limit. It logged the damage, and copied its node. |

The padding overwrote operation markers, so all 12 of those runs also reported `unrequested_write`, correctly.
For an operator, `damaged_chunks_total` could stay 0 on a disk that had damaged a checkpoint.

### Outcome

Both the product and the scenario were wrong. 04e0498 counts the damage that loads and exports find, and 0ca90da flips bits only once the cluster is idle.
A model that wrote neither checked them with a scratch scenario on 04e0498. It checkpointed 16 KiB in an otherwise empty chunk, overwrote them,
flipped a bit of their extent, and caused a checkpoint with writes to another chunk.

| Image of the replica | Seeds | `inspect` after the flip, then after the checkpoint | `damaged_chunk_count` |
|---|---|---|---|
| In memory, the sole replica | 21600, 21601 | Fails, passes | 0, also 22 s later |
| On disk, a follower | 21602, 21604-21606 | Fails, passes | 1 |
| On disk, a follower; no live extent was hit | 21603, 21607 | Passes, passes | 0 |

A checkpoint from memory thus replaces a damaged extent unread, and the old scenario could fail a correct replica. That fits seed 20305, but does not prove its cause.
The new scenario is as strict: it keeps the flips, the timeout and both assertions, and also rejects a directory that is damaged before the flips.
It no longer reaches a load that finds the damage first; `checkpoint_test` asserts the loader's count. No test asserts the export's.

No run of 04e0498 had a violation, in 1,459 faults. `damage_idle_replicas` passed seeds 20304, 20305 and 21500-21523.
That alone is weak evidence, because the old scenario failed only 1 of 36 further seeds.

The review found one defect in 04e0498, which costs only time. `schedule_failback` resets `failback_count_` whenever `failback_ballot_` differs from the stored
ballot, which also holds between a `HandOver` and its election. A report that arrives then restarts the backoff.
`FailbacksThatKeepFailingBackOff`, with five failbacks, shows it:

| `report_interval` | Seconds between failbacks |
|---|---|
| 1 s, the default | 7, 12, 22, 42 |
| 10 ms | 6, 11, 21, 6 |
| 1 ms | 6, 11, 21, 41 |
| 300 us | 6, 6, 6, 6 |

This is not fixed yet. Comparing with `<` in place of `!=` gave doubling intervals in all four rows, but no campaign has run with it.

## Version 0.3.0

A model that had not written the code compared the promises with the check, and added six schedules, `upgrade_stopped_cluster` and
`client_confirms_reads`. The client's data-loss error, `execute_with_retry` and forced recovery still have only integration tests.

### Runs

No run found a wrong answer or lost data, in 2,495 faults and 2.3 million operations. The oldest undone acknowledgment was 42 ms old,
and 182 backups were restored. The product code was that of 4ea87a2, on a shared 32-core VM at load averages of up to 130.
The later change of the background threads' signal mask was not run.

| Run | Faults |
|---|---|
| All faults, in both replica modes | 1,216 |
| All faults, with a scratch workload of hotter registers of 1 KiB, runs of zeros and more retries | 525 |
| The schedules alone, and with seven other faults and that workload | 293 |
| On etcd | 211 |
| Ten upgrades of a loaded 0.2.1 cluster, four of them after a power loss | 129 |
| The scenarios | 121 |

`images` passed 12 rounds per replica mode. All 55 `hold_votes_across_recovery` recovered with locks held. That schedule reported a planted defect, a
replayed commit that omits a write of its vote, in its fourth attempt in both replica modes.

The simulator passed 49,999 of the seeds 5,000,000 to 5,049,999. A scratch build in which a commit names writes of any size, and every prepare
is packed, passed 6,000,000 to 6,007,999.

### Failures

| Failure | Cause | Action |
|---|---|---|
| Simulator seed 5030220: `no_progress`, no manager confirms a membership change | The leader stored `AddNodes`, and was deposed before its reply. Its successor refused all 117 repetitions. It apparently waits for the confirmation of every node, and the added node starts only after the reply. Once started, that node served. | A repeated `AddNodes` no longer waits for confirmations. The seed passes. |
| Seed 560001 on etcd: no commit within 20 s in `revert_node_disks` | The fault killed all managers about 13 ms into a failback's election, which then waited for a manager, as documented. The run ended without a check of its history. | If the primary's log shows a failback, the fault restarts the managers and kills them once more. A scratch run that kills them at a failback reached that branch. This change has had no second review. |
| Simulator seed 11594, from an earlier campaign of 12,000: `no_progress`, clients are waiting | Any message cancels a `NodeLink`'s suspicion timer, even if other replies are outstanding. A request behind a frozen server proxy is then never probed. | Not fixed. The request waits for its timeout; no answer is wrong. |

## Version 0.5.0

Each replica had a disk of its own, so no host journal could have had two members. Half of the replicated clusters now share a disk per host.
Each new fault then ran against a program with one safety rule switched off.

| Fault | Switched off | Result |
|---|---|---|
| `restart_from_journals` | `kJournalRecovery` | The managers report lost durable updates in the first episode. |
| `fail_over_from_journals` | `kJournalRevocation` | The same |
| `destroy_journal` | `kJournalDamage` | The node serves. |
| `fail_over_behind_paused_proxies` | `kJournalSeal` | **Not detected** in 18 episodes |
| `depose_primary_beside_reader` | `kFreshBallotTags`, or `kReadConfirmation` before the proxies confirmed reads | `real_time_order` |
| `interrupt_host_repeatedly` | `kBestLogElection` | Lost durable updates. Without `kReadConfirmation`, 12 episodes passed. |
| `revert_disk_beside_excluded_replica` | `kBestLogElection` | `progress` |
| `revert_disk_after_exclusion` | `kRestartQuorum` | `progress`: the node does not wait for the absent replica. |
| `revert_disks_beside_client` | `kClientConsultation` | `progress`: `status` never names the old disks. |
| `pause_primary_until_failover` | None, but `primary_timeout = "100s"` | `progress` |

Three first versions missed their target:

- `destroy_journal` passed without its rule, presumably because the workload's clients were witnesses. It now drains them. It reaches its state in about half of the episodes.
- Interruptions of at most 150 ms caused no election in 12 episodes. With up to 700 ms, all 12 did.
- After a pause of the proxies, the followers had a journal in only 2 of 10 episodes. The faults now restart such replicas first.
