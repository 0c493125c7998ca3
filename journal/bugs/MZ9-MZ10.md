# MZ9, MZ10: two remainders of the change notices

**Found by** an independent model-run test of the [change notices](../mount-change-notices.md).

## MZ9: a write undid the size of a racing truncation

**How it showed.** After racing opens with `O_CREAT` and `O_TRUNC` on three mounts, `FIONREAD` was too high in 11 to 15 of 750 checks, for up to 30 ms.

**Cause.** A mount acknowledged a truncation while its own write or `fallocate` waited for other mounts. The reply to that call then raised the kernel's size to its end, and the reload could only follow that reply.

**Fix.** A hold has a second count, which its mount stores once such calls have ended and the size is reloaded. A truncation awaits that count, and repeats its notice until then. Writes await only the first count, so the waits form no cycle.
A truncation waits in the same way for the writes through other names on its own mount.

**What remains.** While a mount's own truncation is running, its kernel can miss another one that has returned. `fuse_do_setattr` sets `FUSE_I_SIZE_UNSTABLE` before its request. Until the reply,
`fuse_change_attributes_i` and `fuse_read_update_size` change nothing, and `FUSE_NOTIFY_STORE` only raises the size. If two kernels are in that state, the call that gets the first reply returns while the other kernel has the old size.
Failing one of two racing truncations is no option, because the kernel does not repeat an `ftruncate`. FUSE does not force the bug, though: a [write token](../mount-kernel-limits.md#unbuilt-designs) would keep two kernels out of that state. It was not built.

**Cost.** A truncation that races another mount's write waits for that write, and for one more notice.

**Tests.** `test_racing_truncating_opens_leave_no_old_size`, `test_a_truncation_that_races_an_extension_leaves_no_old_size`, and `test_a_truncation_corrects_a_kernel_whose_own_truncation_is_running`, an expected failure.

## MZ10: a lease delayed its mount's stop

**How it showed.** A mount took 40 s to stop while one of its processes ignored the break of a lease.

**Cause.** The stop awaits each helper, and one was waiting in an open for the lease.

**Fix.** The stop interrupts those opens with a signal. The mount then acknowledges no notice, so the writer goes on only once the mount has ended.

**Cost.** None.

**Test.** `test_a_lease_delays_no_stop_of_its_mount`.
