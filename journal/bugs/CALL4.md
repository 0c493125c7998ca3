# CALL4: `open(O_CREAT)` gives `ESTALE` while another mount recreates a symbolic link of that name (open)

**Found by** an independent model-run test of the mount. It is a remainder of [MNT10](MNT10.md).

**How it showed.** Beside a loop of `unlink` and `symlink`, 2 to 3% of the opens failed.

**Cause.** The lookup finds no name, and the create finds a link. Its reply can only open a regular file, so the mount answers `ESTALE`, after which the kernel repeats the call once.
The second attempt can lose the same race.

**Fix.** A create that may be the repetition does not give up at a link: it waits up to 500 ms for that link's removal, and tries again.

**What remains.** If the second link stays, the call still gives `ESTALE`. The repeated lookup could create the file or return the first link, but a lookup does not name its system call, so a later `stat` could get that result.

**Cost.** That error comes 500 ms later.

**Tests.** `test_a_create_that_races_a_new_symbolic_link_opens_a_file`, which expects a failure only of a call that has taken 500 ms, and `ACreateThatLosesTwoRacesAgainstSymbolicLinksOpensAFile`, whose last step is an expected failure.
