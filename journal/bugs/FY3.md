# FY3: a running writer's allocation counted as abandoned after a power loss

**Found by** an independent model-run test of the clients.

**How it showed.** With early acknowledgments and a power loss during its first `allocate_extent`, `free-abandoned` freed the blocks of a running client.

**Cause.** The rollback undid the client's record, and the allocation was sent again without comparing it. See [FX1](FX1.md).

**Fix.** The first allocation under a record sends a durable heartbeat, which either makes the record durable or finds it gone. Making every registration durable would have delayed each first open.

**Cost.** One sync for each client with early acknowledgments.

**Test.** `RollbackStepTest.AnAllocationOfARunningClientIsNotAbandoned`.
