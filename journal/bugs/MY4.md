# MY4: appends and renames in the root directory of an ordinary user's mount took 2 s each

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** With a nameless descriptor of the same file, 9 appends took 6 s.

**Cause.** A regression of [MX11](MX11.md). An append awaited an alias, that the root directory's lock, and the rename with that lock the append.

**Fix.** Only the correction of a size or mode that the file no longer has uses an alias. Pages and growth use notifications.

**Cost.** None.

**Test.** `test_renames_in_the_root_directory_stall_no_append_of_an_unprivileged_mount`.
