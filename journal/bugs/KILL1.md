# KILL1: a user's `ftruncate` or `fallocate` undid another mount's `chmod`

**Found by** an independent model-run check of the fix of [LAST3](LAST3.md), which had copied the mistake from truncations to `fallocate`.

**How it showed.** A `chmod` from 4777 to 600 raced the call. The final mode was 777 in over 600 of 1,000 rounds.

**Cause.** To clear the set-id bits, the mount or the kernel read the mode, and the mount then wrote all of it without a compare.

**Fix.** One minitransaction compares the permissions and clears the bits, as for a write. It also replaces the mode that the kernel sends with a truncation, or in the name of a user other than the owner.

**What remains.** If the `chmod` comes just before the kernel's request, that looks like a former owner's `chmod`, and gets `EPERM`.
For the owner's own `fallocate`, see [KILL6](KILL6.md).

**Cost.** One more update for a truncation of a set-id file.

**Test.** `test_clearing_the_set_id_bits_undoes_no_racing_chmod`, whose last assertion is an expected failure.

**Outcome.** With `FUSE_HANDLE_KILLPRIV_V2` the kernel sends no mode, and the update clears the bits at its commit. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
