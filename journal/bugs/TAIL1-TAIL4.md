# TAIL1, TAIL4: bursts of small early updates were still undone after more than 200 ms

**Found by** an independent model-run check of the fix of [LOCK5](LOCK5.md).

**How it showed.** On a disk of 50 MiB/s, a power loss undid acknowledgments up to 326 ms old, of updates that each read 512 KiB (TAIL1), and up to 339 ms old,
of writes of 12 KiB (TAIL4).

**Cause.** The backlog did not count an update's reads, which are logged. And while early results stopped at 4 MiB, small updates went on: they shared one
log frame with the acknowledged ones, which became durable only with the whole frame.

**Fix.** The backlog counts the reads. Once it exceeds 4 MiB, with over 1 MiB of small updates, all updates wait until the records from before it are persisted.

**Cost.** At the start of each such backlog, the log drains once, also for durable updates; not measured.

**Tests.** `LoggedReadsCountTowardTheBacklog` and `SmallUpdatesWaitUntilTheEarlyResultsArePersisted` of `WriteBurstTest`.
