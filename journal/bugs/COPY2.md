# COPY2: a copy from the last 5 s before a crash overwrote the shared host journal

**Found by** the author of the fix of [COPY1](COPY1.md), of which it is the remainder.

**How it showed.** A running follower's directory was copied, the host crashed within 5 s, and `cp -r OLD/. DIRECTORY` restored the copy in place. That overwrote the journal that other nodes' followers link.

**Cause.** The link has the same name in the copy and in the directory, and `cp` writes into an existing file.

**Fix.** The proxy writes each frame to a mirror too, which no data directory links, and sends a receipt after both syncs. A recovery seals and reads both files, and takes the one with more batches. So do `inspect` and `salvage`.
The link count of the first file tells the proxy when to remove both. A directory still holds everything by itself, so a missing mirror is no damage.

**Rejected.** No process runs between the crash and the copy, so a complete fix needs the batches in an inode that no other data directory reaches.

| Design | Problem |
|---|---|
| Rename the link more often | It only shortens the window. |
| End the file when another process opens it, by inotify or the access time | It misses a snapshot of the block device. |
| A file without write permission | Root ignores it. |
| The append-only or immutable flag | It needs a capability, and forbids the links and the seal. |
| A symbolic link to a file outside the directory | A moved or archived directory would lack acknowledged batches. |

**Cost.** Twice the journal's writes and space. On an overloaded machine, three runs of `bench kv` could not resolve a difference: 4,900 to 6,000 updates/s with the mirror, and 4,600 to 12,600 without. The simulated disk has no mirrors, since its copies overwrite no file.

**Test.** `test_copy_over_a_link_of_the_journal_loses_no_update`, `test_mirror_stays_as_long_as_a_directory_links_its_file`. The first replaces a test that required the linked file itself to stay unchanged.
