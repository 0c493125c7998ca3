# MX3: readahead on a write-only descriptor deadlocked the whole mount

**Found by** an independent model-run test of the mount.

**How it showed.** `posix_fadvise` beside an append stopped every caller of the mount, and `--timeout` had no effect.

**Cause.** For a file without a reader, the serving thread sent its notifications itself. But `posix_fadvise` needs no read access, so a notification waited for a page whose request only that thread could answer.

**Fix.** The serving thread sends such a notification only for a file without any handle.

**Cost.** A correction of a write-only file uses a helper thread.

**Test.** `test_readahead_on_a_write_only_descriptor_blocks_no_append`.
