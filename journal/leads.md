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
| A kill during a migration loses data. | Refuted, as far as tried | 144 upgrades from five releases matched in every byte. |
| Chains of backup, salvage, `enlarge`, `add-nodes` and `load` lose bytes. | Refuted, as far as tried | 69 generations matched in every byte. |
| Damaged files, read errors, `resume` or `release` under load give a wrong answer. | Refuted, as far as tried | 1.66 million recorded minitransactions under 3,393 faults on 0.5.0 had no violation. |
| A long undo deposes each successor. | Undecided | Two runs did not reach that state. |
| A converted backup of 0.2.1 applies an aborted update. | Undecided | Eight backups under load had no aborted update among their undecided ones. |

Independent model-run tests also reported these from reading the code. They are undecided.

- A backup compares no term ids, so it might continue into another history after a ballot is reused.
- `force-recovery` might ignore a better replica that is paused or still loading.
- With emptied managers, a forced recovery from intact disks might leave an early update on only some nodes.
- A witness might arrive after a forced recovery has accepted a reused ballot.
- `replace` exempts replicas whose history is in doubt, so it might replace both diverged copies.
- A replica from the wrong backup might pass its failure entries to peers before the manager refuses it.
- After a restore of etcd, a replaced manager might lead again.
- A mount might reply to a delayed create with a size from before another mount's write. Pauses, slow disks and partitions did not show it.
- `register_large_update` ignores the cost of add and maximize items, which might break the 200 ms. Twelve crashes did not show it.
- Any copy that restarts for ever might keep extending a graceful stop.
- A mount that is cut off only from the node of its record might open files with holds that are already abandoned.
- A killed editor of root might leave a `cluster.toml.lock` that blocks the other users of a group-writable directory.
- About 8 s after one host's disk froze, the links between the healthy hosts dropped and their nodes failed over, in 2 of 2 runs with the host journal. The cause is unknown.
- The checkpoints of several nodes on one disk might add their write windows up.
- The rename of a journal's link might race with a copy of a running follower's directory.
