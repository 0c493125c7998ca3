# COPY1: a copy over one data directory destroyed a durable update of another node

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** After a power failure, `cp -r OLD/. DIRECTORY` for two followers of node 0 overwrote the two journals that held the only copies of an update of node 7.

**Cause.** Every link had the name `host.journal`, and `cp` writes into an existing file.

**Fix.** The name has the grant id and a serial number ([JY4](JY4.md)). The follower renames the link every 5 s, so an earlier copy adds a file instead of overwriting one. Of several links of one grant, a start takes the latest.

**Rejected.** The file id or the grant id alone in the name: a grant can last for weeks, so the snapshot of a running host would still have the live name. A symbolic link to a file outside the directory cannot be overwritten by `cp -r`, but the directory would no longer hold all that was acknowledged for its replica.

**Remainder.** A copy from after the last rename still has the live name: [COPY2](COPY2.md).

**Cost.** One rename and one directory sync per follower every 5 s, on a worker thread. The data directory's format becomes version 5.

**Test.** `test_copy_from_an_earlier_run_overwrites_no_journal`, `test_copy_of_a_running_follower_overwrites_no_journal_later`, `JournalClusterTest.PowerLossAtEachStepOfARenameKeepsTheLink`.
