# FULL1: one full disk of three failed updates

**Found by** the promise check, in `keep_disks_full`.

**How it showed.** `exec` failed at once with "No space left on device", although both followers had room.

**Cause.** The primary refused updates with a final error from its first failed write until its hand-over.

**Fix.** While the followers with healthy disks are a majority, the refusal is one that the client retries. It still names the disk.

**Cost.** If every disk is full, the error comes once the followers have reported theirs.

**Test.** `FullPrimaryFailsNoUpdateBeforeItsHandOver`. The promise check is unchanged.
