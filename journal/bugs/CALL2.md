# CALL2: `futimens` and `fchmod` used the owner from before another mount's `chown` (open)

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** The former owner could set the times through an open descriptor, and the new owner's `fchmod` gave `EPERM`.

**Cause.** `setattr_prepare` uses the kernel's cached owner. The mount's own check of [MNT3](MNT3.md) omitted the times.

**Fix.** It covers them: an explicit time needs the owner, and the current time needs the owner or write permission.

The kernel refused the new owner without a request. A mount's `chown` now waits until the other mounts that have the file open have corrected their kernels; see [mount-change-notices.md](../mount-change-notices.md).

**What remains.** A directory and an `O_PATH` descriptor have no hold, so their new owner still gets `EPERM` until a `stat`. So does that of a library client's `chown`, until the next poll.

**Cost.** One more read when a user other than root sets a time.

**Tests.** `test_a_former_owner_cannot_change_the_times`, `test_a_new_owner_can_change_the_mode_through_a_descriptor`, and `test_a_new_owner_can_change_the_mode_of_an_open_directory`, an expected failure.
