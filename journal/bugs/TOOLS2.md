# TOOLS2: two faults of the operator's tools (open)

**Found by** an independent model-run review of the code. A test of the operator's tools then showed both.

- A salvage's chunk repair fails if two replicas have the same last chunk damaged, and their checkpoints straddle an `enlarge`.
- `config --update` reverts the move of a sole replica that was made with `--no-start`, since the managers learn of that move only from the started replica.

**Fix.** None was tried.

**Test.** None.
