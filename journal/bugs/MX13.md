# MX13: an unprivileged mount stalled for 2 s at a directory with a new mode and name

**Found by** an independent model-run test of the mount.

**How it showed.** Each `stat` of a directory that another mount had published with `chmod` and `rename` took 2 s.

**Cause.** The lookup awaited a helper, which walked the new path and so waited for that lookup until its timeout.

**Fix.** No helper uses a path while a lookup is giving the node that name. The permission check that follows corrects the mode.

**Cost.** None.

**Test.** `test_a_directory_with_a_new_mode_and_name_causes_no_stall`.
