# MNT12: an unprivileged write kept a set-user-id bit

**Found by** an independent model-run test of the mount.

**How it showed.** One mount set the bit of a file that a user had open on another. That user's write left it set.

**Cause.** The mount, like the kernel, tested the mode that it had last read.

**Fix.** The minitransaction of a write by a user other than root compares the permissions, and clears the bits. A truncation reads them first.

**Cost.** One compare item per such write, and one read per such truncation.

**Test.** `test_a_change_clears_the_set_id_bits_of_another_mount`.
