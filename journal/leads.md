# Leads

Suspected bugs, and whether a test reproduced them.

| Lead | Result | Evidence |
|---|---|---|
| A witness crashes before it logs a watermark. | Reproduced | It lost a durable write: [MARK1](bugs/MARK1.md). |
| `remove_outcome` in a deep rollback | Reproduced | As a stall, without a loss: [UNDO1](bugs/UNDO1.md). |
| Two replicas crashed in `Executor::admit_prepare`. | Undecided | [KB3](bugs/KB3-KB28.md) has the runs. A second model-run reading of that function and its prefetch found no invalid access. |
| `replace` exempts a truncating replica from the quorum check. | Reproduced | [RING1](bugs/RING1.md), [PAST1](bugs/PAST1.md) |
| Abandoned updates are ordered by an id that changes. | Reproduced | [LAST4](bugs/LAST4.md) |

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
