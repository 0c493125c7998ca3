# OX9: a backup across a revert joined two histories

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A paused backup continued after a revert of all disks. It held 10 updates of the first history and the last 19 of the second.

**Cause.** The copy continued from an LSN, which names a record only with its digest (I3).

**Fix.** Each reply has the primary's digest at the requested LSN, and the copy starts again if that differs or, on a new connection, is unknown. The copy also compares the checkpoint's last record. A cut needs a marker with the same digest of the failure log on every node.

**Cost.** The messages changed. A copy starts again if a restarted primary no longer has the digest.

**Test.** `BackupTest.RestartsACopyWhoseLsnsAnotherHistoryHasReused`.
