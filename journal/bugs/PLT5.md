# PLT5: root's `add-nodes` and `restore` left files that the service user could not open

**Found by** an independent model-run test of the package.

**How it showed.** Both commands exited with 0, and each unit of a new replica then failed with "Permission denied" at every start.

**Cause.** Directories and files, of mode 0600, belonged to whoever ran the command.

**Fix.** A process directory, data file, lock file or log that root creates gets the owner of its parent directory. A backup's node directories do not:
a backup into another user's directory would otherwise give that user the data. Refusing root was rejected, because the manual's procedures use it.

**Cost.** None on the commit path.

**Test.** `test_added_and_restored_replicas_belong_to_the_service_user`.
