# GX4: no command moved a manager that was lost just after `add-managers`

**Found by** an independent model-run test of moves, replacements and salvages, on real processes.

**How it showed.** The host of the only manager was lost before its `cluster.toml` had been copied. Every `replace` asked for that file.

**Cause.** Only `add-managers` could write the added managers to a file, and it needs a leader.

**Fix.** If none of the added managers runs, `replace` takes them from the replicas and writes them to its file. The operator installs that file on their hosts, starts them, and repeats the command.

**Rejected.** Letting the moved manager lead alone. The added ones may run behind a partition, with a state and a majority.

**Cost.** None.

**Test.** `test_manager_moves_if_the_file_of_add_managers_is_lost`.
