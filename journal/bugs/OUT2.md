# OUT2: with `--allow-other`, any user cleared the set-id bits of root's file

**Found by** an independent model-run review of the project's assumptions about other software.

**How it showed.** Another user's `chown` to -1 and -1 turned mode 6711 into 711.

**Cause.** With `FUSE_HANDLE_KILLPRIV_V2`, the kernel sends an empty `FUSE_SETATTR` without a permission check, both for that call and before a write. The mount assumed a writer.

**Fix.** An empty request clears the bits only for the owner or with `CAP_FOWNER`. Otherwise it gives `EPERM`, or changes nothing if the file is open for writing, because a write clears the bits itself.

**Cost.** None.

**Test.** `test_only_the_owner_clears_the_set_id_bits_with_an_empty_chown`.
