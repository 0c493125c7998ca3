# HIST9: a burst of large early writes was undone after more than 200 ms

**Found by** an independent model-run test of recorded histories.

**How it showed.** On a disk with a steady, low bandwidth, 32 writes of 1 MiB were acknowledged at once. A power loss undid them up to 317 ms later.

**Cause.** The fix of [H4](H4-H5.md) looked at past syncs and at single updates, not at the unpersisted bytes.

**Fix.** Beside early requests, about 4 MiB of large updates are unpersisted at a time. Above that, the node gives no early results. A disk below about 20 MiB/s can still exceed the bound in its first burst (KB18).

**Cost.** Large early writes have a window of 4 MiB in place of 32 MiB; not measured.

**Test.** `WriteBurstTest`.
