# MX11: a sole unprivileged mount gave lasting `ESTALE` after its own truncation

**Found by** an independent model-run test of the mount.

**How it showed.** After `link`, `unlink` and a truncation through the new name, `lseek` and `write` failed on the old descriptor.

**Cause.** Without `CAP_DAC_READ_SEARCH`, a helper reached a node only by its path, and this one had none.

**Fix.** A helper can look up a `NodeAlias` in the root directory, a name of over 255 bytes that returns the node once. That also covers the files that another mount has renamed or removed, which [MNT1](MNT1-MNT2-MNT17.md) had left.

**Cost.** Such a correction waits up to 2 s for the root directory's lock; see [MY4](MY4.md).

**Test.** `test_an_open_file_without_its_name_follows_a_truncation`, `test_lseek_in_a_removed_file_gives_no_size_from_before_a_truncation`.
