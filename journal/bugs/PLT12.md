# PLT12: an edit of `cluster.toml` dropped its access control list

**Found by** an independent model-run test of the package.

**How it showed.** After `enlarge`, a service user who had read the file through its list got "Permission denied".

**Cause.** The replacement file got only the owner, the group and the mode.

**Fix.** It gets the list too. If the old file had none, a list inherited from the directory is removed.

**Cost.** None.

**Test.** `test_edit_keeps_the_access_control_list`.
