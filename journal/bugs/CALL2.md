# CALL2: `futimens` and `fchmod` used the owner from before another mount's `chown` (open)

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** The former owner could set the times through an open descriptor, and the new owner's `fchmod` gave `EPERM`.

**Cause.** `setattr_prepare` uses the kernel's cached owner. The mount's own check of [MNT3](MNT3.md) omitted the times.

**Fix.** It covers them: an explicit time needs the owner, and the current time needs the owner or write permission.

The kernel refused the new owner without a request. A mount's `chown` now waits until the other mounts that have the file open have corrected their kernels; see [mount-change-notices.md](../mount-change-notices.md).

An open directory now has a hold too, so its `chown` waits in the same way. Root and the current owner get none, because the cached owner refuses neither.

**What remains.**

| Case | Why |
|---|---|
| An `O_PATH` descriptor | No fix is possible with `default_permissions`. Its open equals any lookup, and the refusal sends no request, so each `chown` would have to wait for each mount that ever looked the inode up. Without that option, no request has the caller's groups. |
| A directory that root or the former owner opened, and that another user then changes through that descriptor | A choice: a hold for each open was built, and made each listing 2.5 to 4 times slower. |
| A hold that takes over 250 ms | The open goes on, so that a listing works on full disks. |
| A library client's `chown` | It does not wait, and the next poll of a regular file applies it. |

**Cost.** One more read when a user other than root sets a time, and for each `chown` of a directory. Listing another user's empty directory took 2.5 ms against 0.6 to 1.0 ms, at a load average of 60.

**Tests.** `test_a_former_owner_cannot_change_the_times`, `test_a_new_owner_can_change_the_mode_through_a_descriptor`, `test_a_new_owner_can_change_the_mode_of_an_open_directory`, `test_directories_that_another_user_lists_and_removes_are_freed`,
and `test_a_new_owner_can_change_the_mode_through_a_path_descriptor`, an expected failure.
