# OX7: a repeated `salvage plan` split the backup id

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Hosts that exported before and after the repetition were refused as restored from different backups.

**Cause.** The id hashed the plan's time.

**Fix.** The id of a salvaged backup omits the time. Its LSNs are hashes of the nodes' plans.

**Rejected.** A time from the summaries changes when step 1 is repeated.

**Cost.** One release must restore a salvaged backup on all hosts of a cluster.

**Test.** `test_exports_of_a_repeated_plan_are_one_backup`.
