# MX7: after another mount's rename of a working directory, `getcwd` gave `ENOENT`

**Found by** an independent model-run test of the mount.

**How it showed.** After any process had tested the old name, git failed in that directory.

**Cause.** The kernel unhashes a dentry whose name is gone, and only a lookup of the new name restores it.

**Fix.** The kernel then repeats the lookup of the old name. If the directory is still in use, that lookup finds its new name and has a helper look it up.

**What remains.** A concurrent `getcwd` fails between the two lookups. Moving the dentry during the first would not help, because its reply unhashes the dentry wherever that is.

**Cost.** That lookup scans the directory's parent, and waits for at most 0.5 s.

**Test.** `test_a_working_directory_has_its_new_path_after_a_lookup_of_the_old`.
