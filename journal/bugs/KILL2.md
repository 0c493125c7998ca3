# KILL2: a killed process's rename replaced a later, synced write of the same mount

**Found by** an independent model-run check of the fix of [LAST4](LAST4.md).

**How it showed.** A job renamed a file over an existing one while a node was paused, and was killed. The next job rewrote and synced the target. After the pause, it had the killed job's bytes.

**Cause.** Only updates of the two directories waited for the abandoned rename.

**Fix.** An `open` for writing waits for each abandoned rename or removal of that inode, and then makes the kernel repeat the lookup.
A `truncate` or `chmod` by path, and other mounts, do not wait.

**Failed attempt.** Making the file's updates wait changed nothing: the descriptor already named the inode that the rename then replaced.

**Cost.** Such an `open` waits for the node of the rename.

**Test.** `test_an_abandoned_rename_replaces_no_later_file_at_a_new_path`.
