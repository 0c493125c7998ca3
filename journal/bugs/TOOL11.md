# TOOL11: `postinst` reset permissions, and failed if the group existed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Each upgrade changed `/etc/minitx` from root and 0750 to `minitx` and 0755.

**Cause.** It ran `install -d` and `useradd --user-group` unconditionally.

**Fix.** An upgrade leaves existing directories alone, and the group is created separately.

**Cost.** None.

**Test.** `test_package_keeps_an_existing_group_and_the_modes_of_its_directories`.
