# COPY2: a copy from the last 5 s before a crash overwrites the shared host journal (open)

**Found by** the author of the fix of [COPY1](COPY1.md), of which it is the remainder.

**How it shows.** A running follower's directory is copied, the host crashes within 5 s, and `cp -r OLD/. DIRECTORY` restores the copy in place. That overwrites the journal that other nodes' followers link.

**Cause.** The link has the same name in the copy and in the directory, and `cp` writes into an existing file.

**Designs considered.** None has been built. No process runs between the crash and the copy, so a complete fix needs the acknowledged batches in an inode that no other data directory reaches.

| Design | Problem |
|---|---|
| Rename the link more often | It only shortens the window. |
| End the file when another process opens it, by inotify or the access time | It misses a snapshot of the block device. |
| A file without write permission | Root ignores it. |
| A symbolic link to a file outside the directory | A moved or archived directory would lack acknowledged batches. |
| Write each frame to a second file too, which each follower links beside its directory | It should be complete. It doubles the journal's writes, and recovery, `inspect` and `salvage` must merge both files. |

**Test.** `test_copy_from_the_last_seconds_overwrites_no_journal` expects the failure.
