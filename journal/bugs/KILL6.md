# KILL6: the owner's `fallocate` undid another mount's `chmod`

**Found by** an independent model-run check of the fix of [KILL1](KILL1.md).

**How it showed.** With the set-user-id bit cached by the kernel, a `chmod` from 4777 to 600 raced the call. The final mode was 777 in about 700 of 1,000 rounds.

**Cause.** The kernel reads the mode, and sends all of it without that bit. From the owner, that request equals a `chmod`.

**Fix.** None was tried. With `FUSE_CAP_HANDLE_KILLPRIV_V2` the kernel would send no mode, and the mount would have to clear the bits in `chown` too.

**Test.** `test_a_fallocate_by_the_owner_undoes_no_racing_chmod`, an expected failure.

**Outcome.** With `FUSE_HANDLE_KILLPRIV_V2` the kernel sends no mode, and the update clears the bits at its commit. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
