# MGR3: a manager that moved back got its former address and exited

**Found by** an independent model-run test of the managers.

**Symptom.** In a stopped cluster, `replace` succeeded, and the manager then exited at every start. The fix of KB31 had
introduced this.

**Cause.** No running server could tell the command the former addresses.

**Fix.** In that case the manager gets a higher port than it had.

**Cost.** Each such move uses a further port.

**Test.** `PlacementTest.SkippedPortsAreNotAllocated` covers only the allocator: the test clusters are on loopback,
where ports are random.
