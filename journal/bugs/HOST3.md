# HOST3: root's backup could give its data to another user

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** The owner of the output directory created `node-0` in it after the check for an empty directory, and then owned the files.

**Cause.** The fix of [PLT5](PLT5.md) made every file that root creates inherit the owner of its directory.

**Fix.** Inheritance is explicit, and only servers, `format` and `restore` ask for it.

**Cost.** None.

**Test.** `test_backup_stays_private_in_a_directory_of_another_user`.
