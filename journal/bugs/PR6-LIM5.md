# PR6, LIM5: replicas kept results without bound

Found by independent model-run tests of the protocol and of the size limits.

**Symptom.** While one read of a client waited for a lock, every replica kept all later results of that client. Results of
killed clients piled up too. With hundreds of MiB each checkpoint deposed a healthy primary, and each failover restarted the
clients' expiry. Beyond 4 GiB the checkpoint was unreadable (LIM4).

**Causes.**
1. A confirmation ended at the client's lowest voting attempt.
2. Outcomes, the reads of open votes and undo items counted toward no limit.
3. A snapshot copied all of them twice on the event loop.

**Fix.**
1. After 16 KiB of outcomes, the client sends a confirmation that lists its open attempts singly. Leaving only reads out would
   not have covered a waiting update.
2. `NodeState::get_retained_bytes` counts all three, and the primary refuses an update that would take them above 128 MiB. The
   library retries until its timeout. No outcome is dropped. A client's own outcomes count twice, and an update must leave 16
   times its size free, at most 32 MiB, so neither one client nor large results stop small updates. A refused prepare still
   applies its confirmation; otherwise its client could never make room.
3. The snapshot is encoded from references. That alone still left 3 failovers in 140 s at 111 MiB on a busy machine, so the
   primary also announces the step to its followers, as it does a large request. One run then had no failover. Another, at a
   load average above 100, had 3 whose cause was not recorded.

**Cost.** After three clients have died with results of 31 MiB, updates that would keep as much abort until `client_expiry`.
Large multi-node updates in flight are limited to 96 MiB per node. A client sends one more small message per 512 updates of a
node. While over 16 MiB are retained, the detection of a silent primary takes up to 560 ms longer. Speed was not measured.

**Tests.** `RetentionTest`, `ClientOutcomeTest.WaitingReadDelaysNoConfirmation` and `WaitingUpdateDelaysNoConfirmation`.
