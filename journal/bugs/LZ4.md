# LZ4: `release` accepted a copy at the replica's first path

**Found by** an independent model-run test of the fix of [OZ3](OZ3.md).

**How it showed.** A sole replica had moved from A to B on its host. `release` accepted a copy at A and refused B, so two copies served after the move.

**Cause.** The stored membership keeps the path of the first start.

**Fix.** The membership file also has the path of the last start, and `release` compares that. A directory on which only an earlier release has run is still compared with its first path.

**Cost.** One write of that file at the first start on a new path.

**Test.** `test_release_refuses_a_copy_at_the_first_path_of_its_source`.
