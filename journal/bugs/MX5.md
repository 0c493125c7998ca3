# MX5: after another mount's rename of a directory, `mkdir` of the new name gave `ESTALE`

**Found by** an independent model-run test of the mount.

**How it showed.** `tar` failed for an archive with that directory.

**Cause.** Each lookup under the directory's lock counted as the second lookup of a rename. The kernel repeats a rename after `ESTALE`, but no `mkdir`.

**Fix.** `PathWalks` records the shared nodes that a thread has found since its last permission check of a directory. Only a second lookup of such a node gives `ESTALE`.

Outside the mount's PID namespace all threads have id 0, so such a lookup can belong to either call. It now returns a *placeholder*: a further node, whose `FUSE_GETATTR` gives `ESTALE`.
A `mkdir` then gives `EEXIST`, a rename sees two inodes and sends its request, and each other use repeats its lookup.

**What remains.** A FIFO or socket still gives `ESTALE` there. An `O_PATH` open that gets a placeholder, which takes a concurrent update of the parent, gives `ESTALE` until it is reopened.

**Cost.** None.

**Tests.** `test_a_new_name_of_a_directory_gives_eexist`, `test_the_new_name_of_a_directory_can_be_moved_or_removed`, `ARacingRenameWithoutAThreadIdGetsAPlaceholder`.
