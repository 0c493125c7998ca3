# CY5: a manager with only its changes file counted as having a state

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** The files of a running manager were removed. After the loss of two hosts' disks, `resume` accepted a deposed primary, which served old bytes.

**Cause.** The manager wrote only `manager-changes.*` again. Its next start found no values, but a version, and took that for the position of a state. The election then kept the proof of a complete survivor.

**Fix.** A state without values has the position 0. A write also rewrites a removed `manager-state.*`.

**Cost.** None.

**Test.** `test_resume_refuses_a_deposed_primary_beside_a_partial_manager_state`.
