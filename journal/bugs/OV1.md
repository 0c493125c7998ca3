# OV1: a failing export of a second plan made a finished backup unrestorable

**Found by** an independent model-run test of the operator's tools. It is a remainder of [OW2](OW2.md).

**How it showed.** A host was destroyed after its export. A second plan replaced one of its nodes, and failed on another. Neither plan could then be completed.

**Cause.** An export replaced each node by itself, although a backup needs all nodes of one plan.

**Fix.** A replacement renames directories, and the old node stays as `export-N-HASH`. An export first puts back the nodes of its plan. It removes the others only once the directory has all nodes of its plan, and all are complete.
An export also looks at a node again once it has its lock, so it never replaces what a concurrent export of the same plan has just finished.

**Regression (SV3).** An independent model-run test of that fix found that an export removed every directory `export-*` in its output, also the operator's. The name must now match exactly; see `test_export_removes_no_directory_of_the_operator`.

**Cost.** With one output directory per host, or an incomplete node, the replaced nodes keep their space until the operator removes them.

**Test.** `test_unfinished_export_of_another_plan_keeps_the_backup`.
