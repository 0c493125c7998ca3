# OX4: `salvage plan --without HOST` took nodes from that host

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Every step succeeded, and the backup lacked a node.

**Cause.** The option only excused a missing summary.

**Fix.** That of [GX7](GX7.md): such a summary is no source.

**Cost.** None.

**Test.** `test_host_that_is_destroyed_after_its_summary_is_no_source`.
