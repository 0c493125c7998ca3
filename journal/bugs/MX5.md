# MX5: after another mount's rename of a directory, `mkdir` of the new name gave `ESTALE`

**Found by** an independent model-run test of the mount.

**How it showed.** `tar` failed for an archive with that directory.

**Cause.** Each lookup under the directory's lock counted as the second lookup of a rename. The kernel repeats a rename after `ESTALE`, but no `mkdir`.

**Fix.** `PathWalks` records the shared nodes that a thread has found since its last permission check of a directory. Only a second lookup of such a node gives `ESTALE`.

**What remains.** Outside the mount's PID namespace all threads have id 0, so the error stays after any such thread has looked up the old name. Without it, two equal renames could both succeed.

**Failed attempt.** Such a lookup returned a further node, whose `FUSE_GETATTR` gave `ESTALE`. A `mkdir` then gave `EEXIST`. But an `O_PATH` open sends no request after its lookup, and kept that node:
beside other updates of the parent, `cp FILES DIRECTORY` failed in 35 of 35 runs.

**Cost.** None.

**Test.** `test_a_new_name_of_a_directory_gives_eexist`.
