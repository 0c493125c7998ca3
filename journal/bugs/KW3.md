# KW3: `release` accepted the directory that a replica had left for a copy

**Found by** an independent model-run test of the fix of [LZ4](LZ4.md).

**How it showed.** A sole replica moved from A to B on its host with `cp -a`, and took a durable write. `release` accepted A. The new host then lacked that write, and the old host served from B beside it.

**Cause.** The path of the last start is stored only in the directory that started, so A still named itself.

**Fix.** `release` reads the host's `cluster.toml`, which decides what that host starts, and refuses any other directory.

**Rejected.** Marking A at the first start on B changes a directory that may be a backup, and misses an unmounted one. Refusing that start forbids copying a whole loopback cluster.

**Cost.** `release` needs `--cluster` or `$MINITX_CLUSTER`, unless it has `--source-gone`.

**Test.** `test_release_refuses_the_original_of_a_source_with_a_new_path`.
