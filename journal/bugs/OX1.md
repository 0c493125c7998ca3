# OX1: a client from before a repeated restore stopped every node

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The second restore used a later backup, and one host started before the managers. Every node then waited with a false `data_loss`.

**Cause.** A client recognizes a repeated restore by the new restore marker, which only a leading manager creates. Until then a replica sent the backup's failure log alone. The client merged it, found its ballot reused, and sent its proofs.

**Fix.** A restored replica sends no failure entries to clients or peers until its log has a marker of its cluster.

**Cost.** None: such a replica cannot serve.

**Test.** `RepeatedRestoreTest.OldClientDoesNotStopTheNode`.
