# REV12: the last bytes of a large write entered a follower's log as a batch

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** A write of 768 KiB ended in a valid log batch. A follower that was revoking its journal grant appended that batch, and the node then stopped, or served bytes that no minitransaction had written.

**Cause.** The last fragment of a batch had the kind `kBatch`, like a whole one. Only `Follower` kept the earlier fragments. The revoking follower and the proxy parsed each `kBatch` alone.

**Fix.** The last fragment has its own kind, so the data of a `kBatch` always starts at a batch, and a reader that knows no fragments skips them all. The other readers were checked: the proxy scans a stream from its first byte by length prefixes, and the checksums of log frames and journal frames have random seeds.

**Cost.** The wire protocol changes.

**Test.** `FragmentTest.NoBatchMessageStartsInsideStoredBytes`, `FollowerDelegateTest.LastFragmentIsNoBatch`.
