# MZ11: an expired mount gives old bytes through mappings and `sendfile` (open)

**Found by** a review of the manual's caveats.

**How it shows.** A mount is paused or cut off for its `--client-timeout`, and another mount then writes. Until the first one returns, its private mappings, `sendfile` and `splice` give the old bytes without an error.

**Cause.** A load from a present page enters no kernel code, and `filemap_splice_read` sends no request for a cached page. Neither checks a timeout.

**Fix, for a mount that runs.** Once a file's poll has had no answer for 60% of the client timeout, the mount drops its pages. That precedes the expiry, and the end of an update's wait for a mount that only lacks the file's node.

**What remains.**

| Case | Why |
|---|---|
| A paused mount | No fix is possible. A paused and a dead mount leave the same records, and updates must go on after a death. If the whole machine is paused, its first instruction afterwards can be the load, which nothing on that machine precedes. |
| The old size | `filemap_splice_read` returns 0 at `i_size` without a request. A larger size would make it send one, but a private mapping would then get zeros or `SIGBUS` for sizes that the file never had, `FIONREAD` a wrong count, and an append a wrong offset. |
| A cached descriptor | A choice. Its pages are all of one version, and it can never get the new one. A drop would end each program that runs from the mount in a long outage. |
| Pages behind one whose fill already waits ([MV4](FV7-MV4.md)), and a `--client-timeout` below 2.5 s | The drop waits for that page, and follows the last poll by at least 2 s. |

**Cost.** In an outage of over 6 s, with the default options, each access to a mapping of a writable file waits, and gives `SIGBUS` after `--timeout`. That includes the code of a shared library with a write permission bit.

**Tests.** `test_a_mount_that_is_cut_off_sends_no_old_bytes`, whose check of the size is an expected failure, and `test_an_expired_mount_returns_no_old_bytes`, an expected failure.
