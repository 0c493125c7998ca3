# MX9: an interrupted unlock gave `EINTR`, and took effect later

**Found by** an independent model-run test of the mount.

**How it showed.** An alarm ended `F_UNLCK` or a downgrade in an outage. The caller assumed that it still had its write lock, and another mount got the file.

**Cause.** A lock request counted as having no effect, because the mount undoes a grant that it could not report. It cannot undo a release.

**Fix.** An abandoned request that can weaken a lock gives `EIO`. That covers unlocks, downgrades, conversions of `flock`, and `close`. See also [MX2](MX2.md).

**Cost.** None.

**Test.** `LockServiceTest.AnInterruptedCallThatCanWeakenALockGivesEio`, `test_an_interrupted_unlock_gives_no_eintr`.
