# MX12: a timed-out write keeps another process's lock on a healthy node

**Found by** an independent model-run test of the mount.

**How it showed.** A process with a `flock` on node 0 exited, and its lock stayed until node 1 returned. Another process of the mount had written to node 1.

**Cause.** A release waits for each abandoned update of the mount that began under the lock, because the next holder must see that update.

**Open.** Neither way to end the wait is safe. Both were rejected by analysis, and not built:

| Option | Why it fails |
|---|---|
| Prove the update unrelated by its process | `flock(1)` protects its children, which can be reparented, and a holder can have a server write for it. |
| Fence the update | Only its own node can refuse it, and that node is unavailable. A later update of the file fences it, but the next holder's read does not. |

**Test.** `test_a_timed_out_write_keeps_no_lock_of_another_process`, an expected failure.
