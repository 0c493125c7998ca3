# LAST3: an unprivileged `fallocate` kept a set-user-id bit that another mount had set

**Found by** an independent model-run test of the clients. It is a remainder of [MNT12](MNT12.md).

**How it showed.** After `chmod 4755` on another mount, a user extended the file through an earlier descriptor, and the mode stayed.

**Cause.** The kernel clears only the bits of its cached mode.

**Fix.** The mount reads the mode, and clears the bits first.

**Cost.** One read per `fallocate` of a user other than root.

**Test.** `test_a_change_clears_the_set_id_bits_of_another_mount`.
