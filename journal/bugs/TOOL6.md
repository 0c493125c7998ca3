# TOOL6: `enlarge` beside `add-managers` removed the new managers from the file

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Both commands succeeded, and after a full restart no manager led.

**Cause.** A command wrote back the managers that it had read at its start.

**Fix.** Edits of `cluster.toml` lock its directory, and a command that changes nodes keeps the managers that the file
has at that time.

**Cost.** None.

**Test.** `test_enlarge_keeps_managers_that_were_added_meanwhile`.
