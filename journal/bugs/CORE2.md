# CORE2: a two-node update on a slow link never committed

Found by an independent model-run test of the core.

**Symptom.** An update with a prepare of 31 MiB, over 100 Mbit/s, aborted on every attempt until its timeout.

**Cause.** The participant with the small prepare voted at once. Its sweep polled the other after at most 2.1 s, and that one forbade
the prepare that it was still receiving.

**Fix.** A poll without a waiter forces no abort while the prepare's connection is receiving a large message, and has delivered
bytes in the last 2 s.

**Cost.** If the client goes silent in such a transfer, locks that block nobody stay up to 2 s longer. A waiter still forces the abort.

**Test.** `SlowTransferTest.PrepareMayTakeSecondsWhileAnotherParticipantHasVoted`.
