# LZ4: `release` accepts a copy at the replica's first path (open)

**Found by** an independent model-run test of the fix of [OZ3](OZ3.md).

**How it shows.** A sole replica has moved from A to B on its host. `release` accepts a copy at A and refuses B, so two copies can serve after the move.

**Cause.** The stored membership keeps the path of the first start.

**Design, not built.** Store the path of the last start beside the directory's address, and compare that.

**Test.** `test_release_refuses_a_copy_at_the_first_path_of_its_source` expects the failure.
