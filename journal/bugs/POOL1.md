# POOL1: after a restore or salvage, an external file can point to reused blocks

**Found by** a review of the manual's caveats.

**How it shows.** A file is removed after a backup, and another file gets its blocks. After the restore, the first file maps the second one's bytes, and `fs check` reports nothing.

**Why it is open.** In one run the blocks are reused after the backup, and in the other they are not. The backup is the same in both, and minitx never reads the pool's disks, so it cannot tell the runs apart.
It could only refuse every external file after every restore, also one with a matching snapshot of the disks. Never reusing a block while any backup exists needs a list of the backups, which are plain directories.
An application can detect the case with a checksum in an extended attribute.

**Test.** `PoolFaultTest.ARestoredFileMapsNoReusedBlock`.
