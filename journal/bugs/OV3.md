# OV3: `status --check` passed while a replica refused every client at a lowered descriptor limit

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `prlimit` had left a sole replica one free descriptor, each new client was refused, and `status` said healthy.

**Cause.** The status tested for one free descriptor. A client takes one, and is admitted only if another is free.

**Fix.** The status tests for two.

**Cost.** Two more system calls per report.

**Test.** `test_status_names_a_replica_with_too_few_descriptors_for_a_client`.
