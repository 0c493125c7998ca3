# FW1: `mkdir` of a moved directory's name gave `ESTALE` beside other updates

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** Another mount had moved a directory, and a local process created files in its old parent. 12 of 20 `mkdir` calls gave `ESTALE` in place of `EEXIST`, and `tar -x` failed.

**Cause.** The kernel moves the old dentry at the lookup of the new name, but `__d_unalias` only tries the old parent's lock and the rename lock. `filename_create` does not repeat a failed lookup.

**Fix.** If such a lookup finds its parent locked, the mount first makes the kernel drop its unused dentries, so that none has to move.

**What remains.** The dentry of a directory that is in use cannot be dropped, and no helper can move it while the caller has the new parent's lock. The drop also needs `CAP_SYS_ADMIN`.
Invalidating only that dentry needs no privilege, but it would detach the mounts below it.

**Cost.** The first lookup of a moved directory's new name takes a helper. If it is that of an update, it takes 0.1 s more, and the kernel forgets all unused names.
A mount without the privilege first paid that each time for nothing (MW3), and now does so once.

**Tests.** `AMountThatCannotDropNamesProbesTheNewParentOnce`, and `test_a_moved_directory_gives_eexist_beside_updates_of_its_old_parent`, whose second case is an expected failure.
