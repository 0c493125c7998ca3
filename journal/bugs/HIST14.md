# HIST14: a follower under repair confirmed records that its restart would drop

**Found by** an independent model-run review of the code; a unit test then reproduced it. No release had it.

**How it showed.** One follower was down, and the other replaced a damaged chunk with a copy. Updates became durable while only the primary's disk could recover them.
A power loss of that follower, and the loss of that disk, would have lost them.

**Cause.** A copy replaces the old data once its last required record is synced ([KB25](KB25.md)). The follower counted toward the quorum as soon as it had received that record.

**Fix.** It counts only after the copy has replaced the old data.

**Cost.** A voter that needed a copy rejoins one log sync and one manifest write later; not measured.

**Test.** `StagedImportTest.RecordsArePersistedOnlyOnceARestartFindsThem`.
