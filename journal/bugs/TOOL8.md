# TOOL8: `df` failed until an added node had started

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `add-nodes --no-start`, `df` blocked for the whole timeout and gave `EIO`.

**Cause.** `get_usage` adopted the groups of every new node before it left out the unavailable ones.

**Fix.** It adopts only the nodes that answer within 2 s.

**Cost.** One read per new node.

**Test.** `GrowthTest.UsageOmitsAnAddedNodeUntilItServes`.
