# ADM9: without its directory, a sole replica cannot return the bytes of a pending update (open)

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The directory was removed under load. Reads of the hot bytes timed out, also on another node that shared such an update, so they could not be copied out. No answer was wrong.

**Cause.** An update in flight is applied to the image, but can neither become persisted nor be undone, and a read waits for that.

**Fix.** None. Creating the directory again would let the repair persist the update. It was rejected without a test: after the removal of a whole running cluster, the old process could take the path from a new cluster or a restore. Returning the earlier bytes needs a second version of each unpersisted write, and was not attempted.

**Cost.** None.

**Test.** `test_bytes_of_a_pending_update_are_readable_without_the_directory` is expected to fail.
