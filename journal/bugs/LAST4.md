# LAST4: a killed process's update replaced a later one of the same mount

**Found by** an independent model-run test of the clients, as a lead from reading.

**How it showed.** A `rename` waited for a paused node, and its process was killed. Another mount moved the directory. A file that was then written under the rename's new name was replaced when the node returned.

**Cause.** Later updates waited for abandoned ones of the same FUSE node id. An inode gets another id when the kernel has forgotten it, and a directory also under a new parent.

**Fix.** They wait by the inode's generation. The truncation of an `open(O_CREAT)` that has lost a race now names its file too, and not only the directory; no test covers that case.

**Cost.** None.

**Test.** `test_an_abandoned_rename_replaces_no_later_file_at_a_new_path`.
