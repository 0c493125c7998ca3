# SW6: a killed editor's `cluster.toml.lock` excluded the other members of a group

**Found by** an independent model-run review of the code.

**How it showed.** In a directory that a group may write, each edit by another member failed after 10 s.

**Cause.** The file had mode 0600.

**Fix.** In such a directory it gets the directory's group and mode 0660. That group can replace the file anyway.

**Cost.** None.

**Test.** `EditLockDeathTest.FileOfAKilledEditorExcludesNoGroupMember`.
