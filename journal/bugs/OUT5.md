# OUT5: the mount took user 0 for all capabilities

**Found by** an independent model-run review of the project's assumptions about other software.

**How it showed.** Root without `CAP_FSETID` kept the set-id bits of a file that it wrote. Another user with `CAP_SYS_ADMIN` listed no `trusted.` attribute.

**Cause.** A request has only the user and the group, and libfuse 3.14 drops the kernel's flags for the removal of set-id bits.

**Fix.** Writes and truncations use those flags, from the raw request. The other checks read the thread's capabilities from `/proc`.

**What remains.** For a caller that `/proc` does not show, those other checks still use user 0. A set-group-id bit without the group's execute bit, which grants nothing, stays after any write.

**Cost.** `fallocate`, a removal in a sticky directory, and a call that races a change of permissions read up to two files of `/proc`.

**Test.** `test_cap_fsetid_decides_whether_a_change_keeps_the_set_id_bits`, `test_cap_sys_admin_decides_whether_trusted_attributes_are_listed`.
