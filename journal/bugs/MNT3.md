# MNT3: a permission that one mount had revoked was not enforced on another

**Found by** an independent model-run test of the mount.

**How it showed.** While root appended to a file on one mount, another user opened it there in 46 to 49 of 50 tries, after
`chmod 600` on a second mount.

**Cause.** As in [MNT1](MNT1-MNT2-MNT17.md), each write makes the kernel discard the attributes that it has requested for its
check. The kernel's source showed a second case: `fchmod` and `fchown` request none, so a former owner could still change the mode.

**Fix.** Once the mount has seen a foreign change of an inode's permissions, it repeats the checks of opens, truncations, changes of
mode and owner, lookups and updates of directories. It reads groups and capabilities from `/proc`. The suspension of writes that
delivers a smaller size delivers new permissions too, which covers a granted permission and `access`.

Dropping `default_permissions` was rejected: an open of a FIFO or a socket never reaches the mount.

**What remains.** For a caller in another PID namespace, the mount does not know the supplementary groups. If the answer depends on
them, it relies on the kernel and the suspension.

**Cost.** One more read for a `chmod` or `chown` by a user other than root.

**Tests.** `test_a_revoked_permission_is_enforced_beside_a_local_writer`, `test_a_former_owner_cannot_change_the_mode`.
