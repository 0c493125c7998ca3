# PLT2: adding managers on etcd ended all failovers

**Found by** an independent model-run test of platform support.

**Symptom.** After the steps that `add-managers` printed, an added manager led, and no replica connected to it.

**Cause.** Managers on etcd send no list of managers, and the command refused to do the change.

**Fix.** `add-managers` edits the file and tells the replicas, as `replace` does. Letting each manager send its file's
list was rejected: one with an outdated file would undo a move.

**Cost.** None.

**Test.** `test_running_replicas_learn_of_added_managers`.
