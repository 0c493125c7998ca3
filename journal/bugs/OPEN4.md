# OPEN4: a killed process's rename can still undo later calls by path

**Found by** an independent model-run check of the fix of [KILL2](KILL2.md).

**How it showed.** As in KILL2, with a later `truncate` or `chmod`, or a rename that replaced a symbolic link or moved a parent directory.

**Cause.** Only an `open` of the renamed or replaced inode waits for the abandoned rename.

**Fix.** None was tried. Each lookup of such a name would have to wait.

**Test.** `test_an_abandoned_rename_undoes_no_later_update_by_path`.

**Outcome.** On its own mount, every call on the file or the name waits for the outcome. After another client's update of one of its inodes, an attempt in flight fails a compare. See [mount-late-updates.md](../mount-late-updates.md).
