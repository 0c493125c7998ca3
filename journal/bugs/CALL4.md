# CALL4: `open(O_CREAT)` gives `ESTALE` while another mount recreates a symbolic link of that name (open)

**Found by** an independent model-run test of the mount. It is a remainder of [MNT10](MNT10.md).

**How it showed.** Beside a loop of `unlink` and `symlink`, 2 to 3% of the opens failed.

**Cause.** The lookup finds no name, and the create finds a link. Its reply can only open a regular file, so the mount answers `ESTALE`, after which the kernel repeats the call once.
The second attempt can lose the same race.

**Not tried.** The repeated lookup could create the file itself. But a lookup does not name its system call, so a later `stat` could create a file, and the kernel would check the new file's mode against its creator.

**Test.** `test_a_create_that_races_a_new_symbolic_link_opens_a_file`, an expected failure.
