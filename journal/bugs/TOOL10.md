# TOOL10: an added node that was started without `format` never served

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The steps for systemd lacked `format`. A later `format` skipped the running replicas silently, and `status`
suggested `force-recovery`.

**Cause.** `format` skips every running replica.

**Fix.** It fails if such a replica is unformatted and its node has never served. `status` and the documented steps name
`format`.

**Cost.** None.

**Test.** `test_format_names_a_new_replica_that_was_started_unformatted`.
