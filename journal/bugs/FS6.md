# FS6: a detached mount of `.` still unmounted its successor

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** As [PUB3](PUB3.md), after `minitx fs mount .`. Such a mount also had no watchdog.

**Cause.** The working directory stays the covered one, so the mount read the device number of the wrong file system.

**Fix.** It resolves the path before it mounts.

**Cost.** None.

**Test.** `test_a_mount_on_its_working_directory_does_not_unmount_its_successor`.
