# Leads

Suspected bugs, and whether a test reproduced them.

| Lead | Result | Evidence |
|---|---|---|
| A witness crashes before it logs a watermark. | Reproduced | It lost a durable write: [MARK1](bugs/MARK1.md). |
| `remove_outcome` in a deep rollback | Reproduced | As a stall, without a loss: [UNDO1](bugs/UNDO1.md). |
| Two replicas crashed in `Executor::admit_prepare`. | Undecided | [KB3](bugs/KB3-KB28.md) has the runs. A second model-run reading of that function and its prefetch found no invalid access. |
| `replace` exempts a truncating replica from the quorum check. | Reproduced | [RING1](bugs/RING1.md), [PAST1](bugs/PAST1.md) |
| Abandoned updates are ordered by an id that changes. | Reproduced | [LAST4](bugs/LAST4.md) |
| A damaged or slightly old host journal passes as sound. | Reproduced | For a follower that keeps running: [CY1](bugs/CY1.md). After its restart the node waited for the absent replica, in 2 of 2 runs. |
| A primary with an unreadable checkpoint repairs it for ever. | Reproduced | [CY2](bugs/CY2.md) |
| A client that cannot reach one node cannot read another. | Reproduced | [CY3](bugs/CY3.md) |
| `sendfile` returns zeros beside truncations. | Reproduced | [FY1](bugs/FY1.md), [FY6](bugs/FY6.md) |
| A signal in an outage hides a file from a shell. | Reproduced | [MX2](bugs/MX2.md) |
| Mapped bytes change after a mistaken expiry. | Reproduced | [FY10](bugs/FY10.md) |
| The first open of a file system of 0.2.1 adopts an application's data. | Reproduced | [TOOL2](bugs/TOOL2.md) |
| A salvage zeroes a chunk that another replica has, calls an intact copy damaged, or tears a stored update. | Reproduced | [OY5](bugs/OY5.md), [OUT3](bugs/OUT3.md), [OY7](bugs/OY7.md) |
| Directories that 0.3.0 restored from two backups start as one cluster. | Reproduced | [OP9](bugs/OP9.md) |
| A power loss beside a bad copy of a mirrored file leaves no valid one. | Reproduced | [CZ1](bugs/CZ1.md) |
| A graceful stop discards removed files. | Reproduced | [CZ2](bugs/CZ2.md) |
| `release` accepts a copy if the stored path is outdated. | Reproduced | [OZ3](bugs/OZ3.md) |
| `cutover` does not check etcd. | Reproduced | [KZ3](bugs/KZ3.md) |
| A withheld early result is delivered as durable after a partial loss. | Reproduced | [CZ3](bugs/CZ3.md) |
| `..` gives a lasting `ESTALE` after the reuse of an inode number. | Reproduced | [FZ3](bugs/FZ3.md) |
| An import overwrites `log.tail` before its manifest commits. | Reproduced | [SW3](bugs/SW3.md) |
| A transient read error duplicates the sequence of a log segment. | Reproduced | [SW4](bugs/SW4.md) |
| A damaged `log.confirmation` beside a recycled segment makes a replica refuse an intact log. | Reproduced | [SW5](bugs/SW5.md) |
| The `cluster.toml.lock` of a killed editor blocks the other members of a group. | Reproduced | [SW6](bugs/SW6.md) |
| An unreadable block of `log.tail` undoes early results. | Reproduced | [TAIL9](bugs/TAIL9.md) |
| An export replaces a node that a concurrent one has just finished. | Reproduced. The fix has no test. | [OV1](bugs/OV1.md) |
| A chunk repair across an `enlarge` fails, and `config --update` reverts a move. | Reproduced | [TOOLS2](bugs/TOOLS2.md) |
| `down` hides a failed stop. | Reproduced | [UW2](bugs/UW2.md) |
| A hung read during the verification of a stop blocks its timeout. | Harmless, by reading | [UW2](bugs/UW2.md) |
| The rename of a journal's link races with a copy of a running follower's directory. | Harmless, by reading | The copy can lack the link, and then counts as damaged; `test_damaged_journal_is_reported_and_loses_nothing` has that state. With two names, a start takes the later. |
| Healthy nodes fail over 8 s after another host's disk freezes. | An artifact of the test | Its loopback hosts shared one proxy, which blocked in `lseek` on the frozen disk. With one proxy per host there was no election. |
| A replaced manager leads after a restore of etcd. | Reproduced, without harm | It led while no current server ran, elected nothing, and yielded at their start. |
| A backup continues into another history. | Refuted, as far as tried | It compares digests. 32 runs under faults matched. |
| `resume` ignores a paused replica, or tears an update after the managers were emptied. | Refuted, as far as tried | 14 runs. A replica that is still loading was not tried. |
| `replace` replaces both diverged copies. | Refuted, as far as tried | Both commands were refused. |
| A replica of the wrong backup passes on its failure entries. | Refuted, as far as tried | Cut off from the manager and beside a client, it changed nothing. |
| A mount replies to a delayed create with an old size. | Refuted, as far as tried | Six kinds of call were right after a pause between the commit and the reply. |
| A kill during a migration loses data. | Refuted, as far as tried | 144 upgrades from five releases matched in every byte. |
| Chains of backup, salvage, `enlarge`, `add-nodes` and `load` lose bytes. | Refuted, as far as tried | 69 generations matched in every byte. |
| Damaged files, read errors, `resume` or `release` under load give a wrong answer. | Refuted, as far as tried | 1.66 million recorded minitransactions under 3,393 faults on 0.5.0 had no violation. |
| With two reverted hosts, the order of the registrations proves a replaced manager current. | Reproduced | [UW1](bugs/UW1.md) |
| A client misses the poll of a leader that starts just after the client's last heartbeat. | Undecided | The client needs 3.5 s to notice a silent leader, and the first poll can start after 2.65 s. A simulated attempt did not show it. |
| A restored etcd gives out a revision again. | Reproduced | [ETCD5](bugs/ETCD5.md) |
| A manager on the copy of a peer's directory counts at once. | Reproduced | [MGR6](bugs/MGR6.md) |
| A witness arrives after a forced recovery has accepted a reused ballot. | Obsolete | 0.5.0 has no forced recovery. `resume` accepts no loss, and a salvage takes a new cluster id. |
| The completion of a manager's move counts a replaced replica. | Refuted as a loss, by reading only | The command drops each replica whose replacement an answering one knows, and a majority has one that does. Half of a node can be the replaced replica alone, but the old manager has then ended, and the new one has no quorum of that node until a member returns with the replacement. |
| A long undo deposes each successor. | Undecided | Two runs did not reach that state. |
| A converted backup of 0.2.1 applies an aborted update. | Undecided | Eight backups under load had no aborted update among their undecided ones. |

Independent model-run tests also reported these from reading the code. They are undecided.

- Any copy that restarts for ever might keep extending a graceful stop.
- The checkpoints of several nodes on one disk might add their write windows up.
- After a restore of etcd, `resume --without HOST` failed and advised the same command, in two runs.
- `enlarge` was refused beside a sole replica at its descriptor limit in 2 of 45 runs.
- Two backups with a `--max-rate` below the write rate had not ended 105 s after some faults, once.
- A withheld result restarts its timeout, so a call might take twice as long.
- A storm of TLS handshakes might delay a log write beyond 200 ms, and the undo of maximize items looks quadratic.
- With many unreachable nodes, a read's wait of 1 s for their watermarks appears to recur once per node.
- A replaced replica is not polled, so it might be the only witness of another node's loss.
- A planned node that joins during a move of a manager might not be asked to approve it.
- A switch from a direct connection to a proxy restarts a running copy. If a follower stops at that moment, updates waited over 10 s in a simulation.
- On 60 nodes of three replicas and a saturated machine, calls overran their timeout by up to 1.6 s.
- An unprivileged mount without search permission might keep a wrong `..`.
- Appends starved once beside another mount's truncations, and an unprivileged mount twice gave `ESTALE` for a write beside another mount's renames.
- A leader's confirmation of the nodes may come from another node than the one whose size is in doubt.
- On etcd, a replaced manager and its successor might take over from each other every 10 s.
- An election might wait for a stalled disk's sync of a generation although another candidate needs none. One of 12 trials still ended in the wait of [RZ1](bugs/RZ1.md).
- `sendfile` beside truncations and `fallocate` stalls the file's calls for 2 s.
- Any `ulimit -v` caps `max_buffer_bytes`, which might void the workarounds of PASS3 and PX7.
- A restarted sole replica might exit if `extents` is removed while it loads, although its descriptor could still read everything.
- A restarted follower that has written no frame might store a new persisted LSN only after 5 s, in place of 200 ms.
- `announce_change` might miss a hold that is outside its inode's group and is replaced twice.
- `are_valid_entries` might call an extent on a node that the client does not know yet damaged.
- A publication that replaces 8,192 maximal extents might exceed the size limit of a request.
- An idle mount might keep removed FIFOs that had hard links.
- The `ENOLCK` rule for a failed lookup might miss a runtime that changes threads between the lock and the `stat`.

Tests of the latest fixes left these from reading the code. They are undecided.

- A replacement that restarts during its catch-up, beside an absent replica, might wait.
- An error while sealing or reading a journal's mirror might fail a recovery whose link is intact.
- The identifier of [OP9](bugs/OP9.md) might refuse a backup of 0.2.1 whose nodes have different failure logs.
- An `exec` during an outage might leave `ENOLCK` on the locks that survive it.
- A replaced replica was still running at the end of one recorded history with two replicas and a sole manager that was emptied 13 times.
- `open(O_CREAT)` of an existing file might miss a concurrent write through another name, as an open did in [FV2](bugs/FV2.md).

The simulator's `disk_loss` profile missed its limit of 10 s in 3 of 15,000 seeds, without a loss. The traces show these delays, which are not fixed.

- A replica that switches from a direct connection to its proxy registers again, and postpones the poll of the clients.
- Beside a manager that has lost power, such a replica took over 5 s to find the leader again.
- Both polls of the clients took 9.1 s, which left too little time for the catch-up.
- The trusted mark of a voter that is cut off lasts up to 7.5 s, which a faster move of the managers might exploit.
- `status` might advise naming a replica that is only down under `--disks-destroyed`.
- A mount that is cut off only from the node of its record might serve old bytes for 1 s after its expiry. Two attempts showed none.

In 1 of about 100,000 seeds of all profiles, two healthy nodes repeated their failbacks for 20 s, and the preferred replica lost each election. Each new primary restarted the expiry of a dead client, so a kept outcome was not dropped in time. The cause is not diagnosed.
- A salvage might ignore that a manager's directory is superseded, and might demand `--accept-data-loss` where a restart would serve.
- An export might fail to replace a `node-N` that is a mount point.
- `replace` with a mistyped `--host` might exit with 0 beside an unstarted replica.
- After a power loss, one restart took 11 to 13 s in place of 7.6 s, perhaps because the replicas registered again through a returned proxy.
- On etcd, a manager that lost and regained the leadership once made two restarting nodes wait for an excluded replica.
- 100,000 pending creates in one directory timed out once, on a saturated machine.
- With seed 20007870 of the simulator on f6d7aa8d, two replicas that restart beside an excluded one elect no primary within 20 s. The cause is not diagnosed.
- A publication ignores the errors of its wait for the mounts, and so might succeed while one has the old size.
- For [PB5](bugs/PB5.md), a guard that the mount's own `FAN_OPEN_PERM` triggers might refuse leases without the endless events of the failed attempt.
