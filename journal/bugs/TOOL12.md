# TOOL12: a new host ignored the cluster's base port

**Found by** an independent model-run test of the operator's commands.

**Symptom.** After `init --base-port 9000`, `add-nodes` gave a new host port 7400, so the hosts derived different proxy
ports.

**Cause.** `add-nodes` and `replace` always started at the default base port.

**Fix.** They start at the cluster's lowest port.

**Cost.** None.

**Test.** `PlacementTest.NewHostStartsAtTheLowestPortOfTheCluster`.
