# CY4: removed `membership.*` files were not rewritten

**Found by** an independent model-run test of the core.

**How it showed.** A recreated data directory had no address and no membership until the next start.

**Cause.** The periodic check knew only the metadata, the manifest and the extents.

**Fix.** The membership file checks its copies every 5 s too.

**Open.** By the code, removed `restore-source.*` files are still not rewritten.

**Cost.** None.

**Test.** `test_recreated_directory_has_its_membership`.
