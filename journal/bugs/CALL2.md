# CALL2: `futimens` and `fchmod` used the owner from before another mount's `chown` (open)

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** The former owner could set the times through an open descriptor, and the new owner's `fchmod` gave `EPERM`.

**Cause.** `setattr_prepare` uses the kernel's cached owner. The mount's own check of [MNT3](MNT3.md) omitted the times.

**Fix.** It covers them: an explicit time needs the owner, and the current time needs the owner or write permission.

**What remains.** The kernel refuses the new owner without a request, and no notification changes its cached owner. Any `stat` of the file corrects it.

**Cost.** One more read when a user other than root sets a time.

**Tests.** `test_a_former_owner_cannot_change_the_times`, and `test_a_new_owner_can_change_the_mode_through_a_descriptor`, an expected failure.
