# LIB3: an emptied manager of a restored cluster ended its running clients

**Found by** an independent model-run test of the fixes of the clients and of restores.

**How it showed.** Every request failed with "the cluster was restored from a backup", while `status` was healthy.

**Cause.** If the first replica to register lacked the restore marker, the manager appended a second. The fix of [TOOL3](TOOL3.md) took any second marker for a second restore.

**Fix.** A restore counts as repeated only while the server's log lacks the marker that the client knows.

**Cost.** None.

**Test.** `test_client_of_a_restored_cluster_outlasts_an_emptied_manager`.
