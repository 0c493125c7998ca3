# Paths in a constant number of requests

## Problem

A `stat` of five components cost 15 node reads in the mount, two of them on node 0, so 4,000 clients would all load one thread. The
target was two requests per `stat`, `open` or create at any depth, coherent, without a clock, and without an operation that needs all nodes.

## Validating many directories with one read

| Option | Verdict |
|---|---|
| A version word on every node, compared in the operation's own request | One request, but the rename of a top-level directory needs all nodes. |
| One counter on a few nodes, raised by every rename | Each rename anywhere invalidates every path of every client, and needs all copies. |
| Leases with callbacks | The only way to answer without a request. A writer has to outwait a dead holder, and a paused holder answers wrongly. |
| Change the copies inside the update's minitransaction | Simplest. But while one copy's node is silent, the others stay locked, and all path walks stop. |
| **Register each directory for the tables that cache it, and invalidate in single-node steps** | Chosen. An update needs only the tables that its directory is registered for, and no step holds a lock. |

`src/fs/version_tables.h` has the protocol. The registration is stored in the type bits of the generation, which every update
already compares, so `bench fs` sends the same items as before. Its exchanges per update stayed at 1.002, in three alternating pairs.

A table has 31 words, the room left in a group's header, so an invalidation also costs the clients of that table one read of about a
thirty-first of their other directories. The mask has 32 bits, which limits the tables to 32: on 200 nodes, each of those answers
about six times the average number of reads.

Three flaws of the first design. The first two showed on paper, and a test found the last:

- Without a new `name_version` in step 1, a paused writer could take a later, unfinished invalidation for its own.
- If the writer cleared the registration in a request of its own, thousands of readers could register again before its update, forever.
  The update now clears it. A reader finishes the invalidation of a dead writer only after 64 uses.
- A client with early acknowledgments trusted a registration that a rollback then undid. The next rename changed no word, and the client
  resolved the old path. Only a durable read of a registration counts now.

## The mount

The kernel sends a `getattr` and a lookup for each component, and does not say where a system call begins.

| Option | Verdict |
|---|---|
| Let the kernel cache directories, validate in the last request, and return `ESTALE` | Some calls end without a request. After another mount replaces a directory with a file, `open(O_WRONLY)` gives `EISDIR`, and `O_PATH` opens the old directory. |
| Check permissions in the mount, so that the kernel sends no `getattr` | Half the FUSE requests, and only names need registering. But opening a FIFO or connecting to a socket never reaches the mount, so nothing would check those. |
| Read the call and its path from `/proc/TID/syscall` | Needs the right to trace the caller, and a table for each architecture. |
| Treat requests within a short time as one call | A clock, and on a busy host the time would have to be milliseconds. |
| Validate in the first request, and recognize the following steps from `/proc/TID/schedstat` | Built, and [removed](#system-call-boundaries-cannot-be-inferred): it gave stale answers. |
| **Read in each `getattr`, and let the next lookup in that directory share the read** | Chosen. See `Node::lookup_scope`. |

A permission check and a `stat` of a directory are the same request, so the mount needs current times and link counts of every ancestor.
It therefore registers attributes, and any update inside such a directory invalidates it. To keep that rare, a client registers after 8
uses without a change, and doubles that count each time. A walk uses an inner directory twice.

The mount misses the target, and a coherent server that sees only the FUSE requests cannot meet it: the `getattr` of any directory
may be the first request of a call. A create takes three more than a `stat`: it keeps its own directory unregistered, and the kernel checks that directory's permissions twice.

### System call boundaries cannot be inferred

The first version took a `getattr` after a lookup of the same inode for part of one call, if the thread had been scheduled at most once and had
used at most 0.5 ms of CPU time since the reply. A `stat` then took two node requests at any depth. But many calls end with a lookup, and an update on another mount
takes less than 0.5 ms. In a test, a thread spins on shared memory between two calls while another mount sets the modification time:

| First call, followed by `fstat` of its inode | Stale answers of 100, with the inference | Now |
|---|---|---|
| `open` with `O_PATH` | 92 | 0 |
| `open` of a file with `O_DIRECTORY` | 97 | 0 |
| `readlink` of a file, as in `realpath` | 15 | 0 |
| `mkdir` of a name that exists | 91 | 0 |

No threshold repairs that, and `/proc/TID/syscall` cannot tell two equal calls apart. One relation does hold by construction. `link_path_walk` calls
`may_lookup` before each component, the last included, and with `default_permissions` and a timeout of 0, `fuse_permission` always sends a `getattr`. So the latest `getattr` of a directory
arrived during the call of any lookup in it. That needs no thread id, so PID namespaces and kernels without scheduler statistics make no difference.
An update of the directory through the mount ends the scope, since a lookup may have waited for that update's directory lock.

The prediction of lookups went too, because a prefetched answer is of use only within a known call. The price, in node reads on four nodes, in one run each:

| 1,200 files | No sharing, no tables | With the inference | Now |
|---|---|---|---|
| `tar x` | 25,024 | 10,501 | 17,174 |
| `ls -lR`, first and second time | 32,459 and 32,389 | 5,435 and 3,123 | 12,836 and 10,691 |
| `du` | 4,890 | 3,266 | 4,514 |
| `git status` | 14,528 | 3,070 | 9,710 |
| `rm -r` | 5,558 | 5,848 | 5,957 |

In seconds, with three replicas, as the median and range of three alternating runs at a load average of 50 to 135. "Now" also has durable unlocks:

| 1,200 files | With the inference | Now |
|---|---|---|
| `tar x` | 4.06 (3.57-4.60) | 4.62 (3.84-6.40) |
| `ls -lR` | 0.75 (0.74-1.17) | 1.84 (0.96-2.64) |
| `du` | 0.65 (0.37-0.68) | 0.66 (0.57-1.48) |
| `git status` | 0.59 (0.45-0.61) | 1.38 (0.82-2.00) |
| `rm -r` | 1.39 (1.19-1.49) | 2.14 (1.38-2.33) |
| SQLite | 4.30 (4.23-4.43) | 6.26 (4.87-9.18) |

### An unlock has to be durable

An unlock with an early acknowledgment saved a sync: the next grant depends on it and is durable, and the client repeated an unlock that a rollback had undone.
Mutual exclusion held. But a power loss after a finished unlock also undid the write under the lock, and the next holder read the old bytes, whether or not the first
mount was killed. SQLite's gain had been within the range of the runs, so the unlock is durable again. A crash before the unlock returns can still undo such a write, as it can any
unsynced one, and `fsync` reports that.

## Speed

In this section, "after" is the version with the inference and early unlocks.

Node reads for a tree of 1,200 files and 100 directories on four nodes, in one run each. They hardly depend on the machine's load.

| Program | Before | After | `--cache-timeout 1s` | FUSE requests after, default options |
|---|---|---|---|---|
| `tar x`, beside 8,400 to 8,600 updates | 25,024 | 10,323 | 2,612 | 30,300 |
| `ls -lR`, first and second time | 32,459 and 32,389 | 5,358 and 3,034 | 357 and 358 | 17,100 |
| `du` | 4,890 | 3,253 | 366 | 4,900 |
| `git status` | 14,528 | 3,004 | 503 | 14,600 |
| `rm -r`, beside 2,700 to 2,900 updates | 5,558 | 5,789 | 895 | 6,800 |

The FUSE requests are the program's voluntary context switches. Half of the old reads of `ls` came from a second walk per file, for
`getxattr`, which ended when the mount got extended attributes.

- A walk waited for each unregistered directory in turn. That version predicted the directories that a thread's last two paths had in
  common, and the next entry of a listing that the thread follows. `ls -lR` and `du` then waited for one round trip per file.
- A listing caches where its entries are, so the first lookup of each takes one exchange and not three.
- `chmod`, `chown` and `utimes` read the inode in their own minitransaction, which saves `tar x` three round trips per file.
- Polling for 200 µs after each request, to save a wake-up, gained nothing in two single comparisons at a load average of 80 to 100: `ls -lR` took 0.83
  and not 0.53 s in one, and `du` 1.9 and not 0.9 s in the other. It was not kept.

MooseFS answers `ls`, `du` and `git status` from caches that may be a second old, and its one master neither replicates nor syncs before it
answers. A coherent `stat` cannot take less than a round trip that a follower confirms. `--cache-timeout 1s` is the equal comparison.

Seconds, as the median and range of three alternating runs, on a machine that other work kept at a load average of 90 to 135:

| 1,200 files | MooseFS | Before | After | `--cache-timeout 1s` |
|---|---|---|---|---|
| `tar x` | 4.57 (4.11-4.59) | 7.18 (4.32-7.65) | 3.77 (3.14-4.77) | 2.45 (2.39-2.61) |
| `ls -lR` | 0.12 (0.11-0.14) | 5.15 (3.09-5.29) | 0.82 (0.76-0.94) | 0.11 (0.09-0.11) |
| `du` | 0.05 (0.05-0.07) | 0.86 (0.39-0.86) | 0.46 (0.35-0.76) | 0.11 (0.10-0.15) |
| `git status` | 0.10 (0.10-0.12) | 1.57 (1.32-2.08) | 0.71 (0.45-0.76) | 0.27 (0.18-0.34) |
| `rm -r` | 0.17 (0.15-0.18) | 1.27 (0.97-1.28) | 1.40 (1.14-1.46) | 0.75 (0.58-1.10) |
| SQLite | 1.01 (0.89-1.04) | 4.58 (3.34-6.41) | 3.89 (3.41-4.62) | 5.31 (2.98-6.50) |

An idle machine was slower at nearly everything but SQLite (7.60, 1.50, 1.07, 1.16, 2.49 and 2.73 s, in the order of the table), probably because each request wakes an
idle virtual CPU. `ls -lR` there takes 88 µs per FUSE request, also with one replica, so the kernel's 14 requests per file now count for more
than the nodes. Polling should be measured again on such a machine.

Not built: keeping a released lock until another mount asks for it. SQLite makes six lock calls per commit in WAL mode, and each
unlock writes back and drops the mapped pages.

## Cold clients

A new client read the superblock, the group table, the sweeper's heartbeat and the root in four requests to node 0, and now takes one.
Copies of the superblock were not needed: with 400 cold clients on 16 nodes, node 0 answered 4.2 requests per client for the first path, and the
node of every other ancestor 5.0.
