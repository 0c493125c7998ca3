# KZ3: a salvage called its result lossless although etcd knew of later updates

**Found by** two independent model-run tests, of the fix of [TY2](TY2.md) and of the operator's tools.

**How it showed.** A node served again after the plan, and its disk then returned to the planned state, or only hosts of `--without` had served. `export` and `cutover` succeeded.

**Cause.** The plan had a fingerprint of the managers' state in etcd, but both steps compared only local directories.

**Fix.** Both also read etcd and compare that fingerprint: on each host with a manager or, if none of those survives, on every host.

**Cost.** Those steps need etcd, unless the plan has `--without etcd`.

**Test.** `test_salvage_refuses_a_plan_that_etcd_has_outdated`.
