# LOCK5: a burst of early writes below 16 KiB was undone after more than 200 ms

**Found by** an independent model-run test of the fixes for contention, witnesses and root's commands.

**How it showed.** On a disk of 50 MiB/s, 15 MB were acknowledged at once, and a power loss undid them 322 ms later, in 2 of 32 runs.

**Cause.** The fix of [HIST9](HIST9.md) counted only large updates.

**Fix.** It counts all updates.

**Cost.** One queue entry per unpersisted update; not measured.

**Test.** `WriteBurstTest.SmallUpdatesCountTowardTheBacklog`.
