# FX16: a dead client's removed files stayed for minutes

**Found by** an independent model-run test of the file-system library.

**How it showed.** On 2 TiB, a waiter expired a lock holder and exited. Most of the 16 removed files of the holder remained after 45 s.

**Cause.** Only the client that committed the expiry swept for its references.

**Fix.** The expiry also marks a word on the node of the record. The sweeper's scan reads that word, sweeps all nodes, and then clears it. A sweeper that watched for vanished records instead would miss
those of its predecessor, and would sweep after each ordinary exit.

**Cost.** One read for each node every 3 s, and up to two sweeps for each expiry.

**Test.** `SweeperTest.FreesTheRemovedFilesOfAClientWhoseExpirerHasEnded`.
