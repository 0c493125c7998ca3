# LAST2: a delayed update changed no time of its directory (fixed)

**Found by** an independent model-run test of the clients.

**How it showed.** A `rename` waited 0.6 s for a node, while another mount updated and listed the destination. Its times then stayed equal, so Python's importer did not find the moved module.

**Cause.** The `maximize` item has the time at which the attempt was built.

**Fix in 0.4.0.** If a directory update has taken over 100 ms, the mount raises the directory's time again before it replies.

**What remained.** Shorter delays, the change time of the moved file, and the library. A second update in the library would add load just when an overloaded cluster is slow.
Reading the time in the update would make all updates of a directory conflict, and a counter needs another inode format. Neither was built.

**Cost.** One more minitransaction per directory after such an update; not measured.

**Outcome.** Format 4 has an [update count](../filesystem-update-counts.md), which changes the reported times in the update itself. The mount's second update is deleted.

**Tests.** `test_a_delayed_rename_changes_the_times_of_its_directory`. For the library, `ADelayedRenameChangesTheTimeOfItsDirectory`.
