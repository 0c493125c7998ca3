# A review of the fixes for the faults of 0.2.1

A model that had not written the fixes read each one, and ran further variants of its kind on real processes, aimed at where the code
looked weakest. The variants are now tests, except for the three under [What remains](#what-remains).

## Variants

| Kind | Gave the expected result | Found a defect |
|---|---|---|
| Backups | A backup of a restored cluster that crashed and lost its manager's state; a restore with held locks and a removed open file | A backup after a revert of the managers, with an added node down |
| Old disks | An old majority beside a stopped current replica; a manager without state; a client that had only failed a compare; a second revert after a forced recovery | |
| Clocks | A matching compare and a data map read on a frozen primary; a frozen mount with a `lockf` lock and a stepped wall clock | |
| Durable results | A read, compare and allocation of unsynced bytes through the commands; a read and an `EEXIST` through a mount with `--sync` | |
| Overwriting | Data from `maximize` and `allocate`, after a checkpoint, a failover or a restore | Data written during a piped `load` |
| Mounts | Size changes under an open descriptor; `O_APPEND` from `fcntl`; racing `O_EXCL` | `RWF_APPEND`; `sendfile` after an append |
| Manager state | Two losses under load with running replicas; a loss after a forced recovery | `config --update` with an added node down |
| Graceful stop | Two hosts of five together | A long catch-up; `down` without a manager |
| Membership | `load`, `fs format` and `backup` with an outdated file, the first two also without a manager | |
| Backpressure | Large failed compares; large reads and writes of two nodes, with and without the proxy | |
| Name resolution | The proxy dies with the primary | A failover that needs a host from `replace` |
| `fork` | A child that closes the inherited client beside its own; a grandchild; both with and without the proxy | |
| TLS | `AllowNoDHEKEX` in `openssl.cnf`; no common group; TLS 1.2; another server's ticket | |
| Input text | Empty compares, a reused standard input, a byte order mark or UTF-16 in the middle | A control character in a comment |
| Start and size | `RLIMIT_DATA`; a missed enlargement above the limit; a port in use; an unknown host name | |

## Defects and fixes

- **A graceful stop gave up after 10 s, and exited with 0.** `up` waits 5 s for a catch-up, so a rolling restart with a catch-up of 20 s left a
  node without a primary, and nothing failed. Waiting without a limit was rejected: a follower with a stalled disk would block every stop. The
  manager now answers a waiting replica with the position of the catch-up, and each change restarts both timeouts. `down` is not the servers'
  parent and cannot read their exit codes, so it asks the cluster whether the successors serve.
- **A follower never resolved the hosts of a new membership.** Only a primary's participant did. After `replace`, and with the proxy and the name server down,
  the new primary could not reach its only follower.
- **The administration client cut its node list to the manager's.** A reverted manager learns of an added node only when that node starts. Until then,
  `config --update` removed the node from the file, and `backup` reported success without it.
- **A piped `load` read the data map once.** It now reads it for each chunk, and also checks what is appended to a file during the load.
  A write between a chunk's check and its commit still goes unnoticed.
- **A comment could hide a compare behind a record separator.** A control character in a comment is now an error. An 0x85 byte is accepted,
  because it is an ellipsis in Windows-1252.

## What remains

| Case | Result | Why it stays |
|---|---|---|
| `pwritev2` with `RWF_APPEND` from two mounts | 3 of 6 bytes | The flag does not reach the mount. The request is a write at the kernel's last size. |
| `sendfile` on an open descriptor after another mount's append | The old size, still after 5 s | The kernel sends no request at its end of file. Polling every open file would only shorten the delay. |
| A forced recovery from one of three replicas, killed under load | Of 12 runs, 4 lost durable updates and 3 ended with an unknown outcome. | The log cannot tell a lost revocation from a lost commit record; see [backup-cut](backup-cut.md#the-other-readers-of-votes). |

Cached pages of a mapping can also lag by 500 ms. Ending that needs a writer to recall them from every mount, which is not built.

## The fault tests

| Change in this release | Verdict |
|---|---|
| Stopped time of any host extended the simulator's rollback bound | Looser than needed. Counting only the clients' clocks passed 900 seeds of `stopped_clocks`, but was wrong: a primary frozen for 638 ms with an unsynced record resumed and acknowledged more, and a client that connects later cannot see that stop. Now the clocks of clients and of such primaries count. |
| Leases in 30% of the seeds, not 85% | Follows the default. But the lease of 300 ms with a primary timeout of 50 ms had gone, and is back. |
| "failure logs diverge" counted as a detection for every removed rule | Now only for the merge of failure logs. |
| The proxy's test of random bytes closed its own end | It could not fail. The proxy must close again, which it does at its handshake timeout. |
| `stop_without_successor` | Failed 1 of 300 seeds wrongly, during a failback by a leader on another machine. With such a leader, a successor must have served when the replicas exited, and a primary must serve again within 1 s; 1,500 seeds of `rolling_restart` pass. |
| `restart_host_gracefully` with three managers | The two that remain could hide a missing successor. The short campaign now also runs it with one manager. |
| The lease tests, the durable session of the promise check, `restore_old_disk`, the reclaim test with a shorter client timeout | As strict as before |
