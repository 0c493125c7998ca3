# Leads

Suspected bugs, and whether a test reproduced them.

| Lead | Result | Evidence |
|---|---|---|
| A witness crashes before it logs a watermark. | Reproduced | It lost a durable write: [MARK1](bugs/MARK1.md). |
| `remove_outcome` in a deep rollback | Reproduced | As a stall, without a loss: [UNDO1](bugs/UNDO1.md). |
| Two replicas crashed in `Executor::admit_prepare`. | Undecided | [KB3](bugs/KB3-KB28.md) has the runs. A second model-run reading of that function and its prefetch found no invalid access. |
