# SX1: after `release` on a copy, the old and the new host both served

**Found by** an independent model-run test of suspected losses.

**How it showed.** The operator released the copy instead of the source. Every command succeeded, and after its restart the old host returned old bytes and accepted durable writes.

**Cause.** `release` did not check which directory it had.

**Fix.** It refuses a directory whose stored address is not of this machine, or whose stored path is another directory that still has metadata. `--source-gone` states that no other copy can start, as after the move of the disk itself.

**Cost.** The release of a disk that has moved needs that option.

**Test.** `test_release_refuses_a_copy_while_its_source_exists`, `test_release_on_another_host_needs_a_statement`.
