# ST5: one unreadable block stopped a replica at every start

**Found by** an independent model-run test of the storage engine.

**How it showed.** A block that fails with `EIO` ended the process, even in one copy of a mirrored file or in a free segment. A replica of three never copied its node again.

**Cause.** Only a wrong checksum counted as damage. A disk reports a bad sector, and btrfs any flipped bit, as `EIO`.

**Fix.** A failed read is damage. The scan of the log repeats a failed read block by block, and ignores a block that no frame needs.
An unreadable block at the end of the log is damage and not a torn tail. Because a damaged directory is kept until it is replaced (ST1), an error that passes loses nothing.
If no copy of a mirrored file is readable, the process still exits, since the repair would overwrite both.

**Cost.** None.

**Test.** `FileFaultTest.UnreadableBlockIsHarmlessOrDamage`.
