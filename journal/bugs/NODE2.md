# NODE2: idle clients filled the bound on retained bytes

Found by an independent model-run check of the fix of PR6 and LIM5, which caused it.

**Symptom.** 4,200 idle clients, whose last update had read 16,300 bytes, made a node refuse a legal update of 31 MiB.

**Cause.** Less than 16 KiB of outcomes was confirmed only with the next prepare, and a connected client never expires.

**Fix.** A client confirms 1 KiB or more within 250 ms. Confirming less would add a message to nearly every update of a client that
uses each node rarely.

**Cost.** At most one more small message per 32 updates of a node. Not measured.

**Test.** `ClientOutcomeTest.IdleClientConfirmsItsResults`.
