# Lookups in one exchange

## Problem

A client of a large file system has cached almost nothing that it looks up. It guessed an empty slot, and then fetched the directory, its pointer
block, the record and the inode in turn: 3.9 exchanges per lookup and 5.0 per unlink. A lookup of a directory also locked it on a second node.
And an operation kept its reads only in the shared cache, from which concurrent operations evicted them.

## Layout

Only the last option was built. The others were rejected by calculation.

| Option | Exchanges per cold lookup | Cost |
|---|---|---|
| Records inline in the index blocks | 3, or 4 above 17 blocks: directory, pointer block, bucket, inode. 2 in a known directory. | A migration. At the occupancy that lets a create guess a free slot, 1.4 to 2.7 KB per entry instead of 234 to 404 bytes. |
| Inodes inline too | 2 or 3; 1 in a known directory | Five times that space. A rename or split moves the inode, so ids and hard links need another indirection. |
| A lookup procedure in the server | 1 | The server would know one application's format. |
| **Indirect reads** | 1 | No layout changes, and other applications can use them. |

An indirect read has a list of pointers and follows the first that is not null. That lets the node choose the index block of an
extendible hash table, for which the client would otherwise need the directory's inode. A skipped item adds one bit to the reply, and no
zeros, so an update can ask for a 4 KiB pointer block that most directories lack.

## An inode on another node

| Option | Result |
|---|---|
| Compare the entry and read the inode in one minitransaction | Locks on both nodes. It remains the general case. |
| Two separate reads, accepted if the directory was never renamed | Wrong, by reasoning: a rollback between them can restore "never renamed" after the first has seen the new name. An earlier prototype that was not kept also gave a wrong lookup after a rollback. |
| **A directory stores the hash of its parent and name** | Its inode alone proves the entry, so nothing cached is trusted. A directory of an earlier format takes the general case once per client. |
| The same for files | An inode has no free word, and a file can have several names. |
| **A file's change time and update count, learned in the general case** | Repeated lookups of an unchanged file read one node. Both values can recur after a rollback, and the library resends a request after one. So the answer counts only if the cache, which a rollback clears, still has the values afterwards. |

## Corrections

An operation lists the cache keys that it uses, and a change of cache generation keeps the listed values. That costs one append per key.
Private copies were rejected because each eviction of a wrong value would have to reach them, and pin counts because they cost two hash operations per key.

## Results

Two nodes of 1 GiB with one replica were filled to 90% (1.87 million files). One client accessed the files uniformly, with four lookups per update, for 3 s.
A cache of 3 MiB holds the same share of this tree as the default of 32 MiB does on nodes of 10 GiB. Each figure is from one run.

| Exchanges | Before, 3 MiB | After, 3 MiB | Before, 32 MiB | After, 32 MiB |
|---|---|---|---|---|
| Lookup | 3.94 | 1.05 | 3.34 | 1.05 |
| Unlink | 4.98 | 2.05 | 4.36 | 2.05 |
| Rename across directories | 3.12 | 1.97 | 2.39 | 1.78 |
| Create | 1.05 | 1.07 | 1.07 | 1.07 |
| All updates | 2.26 | 1.41 | 1.95 | 1.39 |

Few operations were pending and no directory was looked up, so that gain is the indirect reads' own. The next table is for bursts, after the change.
Other jobs shared the machine, so its rates are rough.

| Pending operations, at most | 1,000 | 10,000 | 100,000 |
|---|---|---|---|
| Exchanges per lookup; lookups/s | 1.05; 29,600 | 1.05; 23,400 | 1.05; 22,400 |
| Exchanges per update; operations/s, with the lookups that `set_attributes` needs | 1.38; 33,300 | 1.36; 26,100 | 1.40; 28,900 |
| Peak memory with lookups; with updates, MiB | 63; 68 | 166; 199 | 230; 1,398 |

A backlog no longer adds exchanges. The rates at 100,000 are 76% and 87% of the best, short of the aim of 90%. The cause was not profiled.

## Wrong guesses and what remains

- A quarter of the exchanges was expected to cut the client's CPU time. At 7,500 operations/s its user time stayed at 43 to 46 µs per operation.
- The gains of the pins and of the bindings were not measured by themselves. Unit tests bound their exchanges and participants.
- A cached path no longer needs the root's node, but reads each component's inode. So the node of a top directory that all paths share gets one read per resolution.
- The first search in an unknown directory of more than 512 blocks is inconclusive, and so is one that needs a block of another node. These read one object at a time.
- An update has as many items as before.

## An independent test

A model that wrote none of this code gave each of 16 concurrent writers its own names in five shared directories, and recorded their states in shared memory. Readers in
all four processes checked each lookup, listing, attribute and read against the states that a name had during the call. The writers renamed, linked and removed, the readers grew the
directories, and caches had 2 KB to 32 MiB. Clients, primaries, nodes and the whole cluster were killed or paused. 50 rounds of 30 s had 11.7 million checked answers and no wrong one, and leaked nothing.
The last 20 had the reads that the proxies confirm, and the last 8 also the host journal.

Of 31 mutants of the lookups and the pins, 15 passed all unit tests. Four of those gave wrong answers: `ENOENT` if a pointer block is on another node, `ENOENT` for `ESTALE` in a
directory whose inode is reused, a stale binding after the update count wraps around, and another inode for a dangling entry. Each now fails a test.
The other 11 cost only exchanges, remove a condition that another one implies, or need a collision of 62 hash bits.
