# OZ3: `release` accepted a copy once the source had another path

**Found by** an independent model-run test of the operator's tools. It is a remainder of [SX1](SX1.md).

**How it showed.** A sole replica had moved to another path of its host. `release` then accepted a copy, and after the move both hosts served.

**Cause.** The check looked for the source at the path in the stored membership, and accepted any directory if nothing was there.

**Fix.** Without `--source-gone`, `release` accepts only the directory at that path. That also covers an unmounted source, which a test of the core had shown.

**Rejected.** Only looking for data at the path of the last start misses a source that was moved or unmounted since. [LZ4](LZ4.md) requires that path instead.

**Cost.** A directory that was moved on its host before its release needs `--source-gone`; `test_only_replica_moves_with_its_files` now passes it.

**Test.** `test_release_refuses_a_copy_of_a_source_with_a_new_path`.
