# CALL1: two mounts renamed one file to the same name, and both calls succeeded

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** Two workers claimed jobs with `rename`, and both got 31 to 48 of 300.

**Cause.** The other rename committed between the kernel's lookups of the two names. Both gave one inode, so `vfs_rename` returned 0 without a request.

**Fix.** Only a rename looks up two names without a `getattr` between them. If the second has the inode of the first, and that one is gone, the mount reports the second as absent.
The kernel then sends the rename, and one minitransaction decides. `ESTALE` was rejected on paper: the kernel repeats a call only once.

**What remains.** The requests of all callers outside the mount's PID namespace have the thread id 0, so two lookups of one rename look like those of two `stat` calls, of which the second must succeed.
With a `--cache-timeout`, the first lookup may send no request.

**Cost.** One more lookup for a rename between two links of one file.

**Tests.** `test_one_of_two_racing_renames_succeeds`, `test_a_lookup_finds_the_new_name_of_the_previous_lookups_inode`, and
`test_one_of_two_racing_renames_of_untraced_callers_succeeds`, an expected failure.

**Outcome.** Each name of a file has its own node id, and the lookup of a renamed directory under its parent's lock makes the kernel repeat the call. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
