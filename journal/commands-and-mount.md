# Wide updates, backup, the mount and process start

[earlier-figures](earlier-figures.md#interfaces) has the current figures. Those below are from three
cores of a shared 32-core machine, so only the alternating runs compare.

## Updates of 200 nodes

An early acknowledgment was no faster than a durable one. The guess was that the participant lists, which make the bytes
quadratic, were the cause. They are 1 MB per update, and the tables that they fill were about 5% of the profile. Counting
TCP segments in a network namespace found the causes. Per update, 60 updates per run:

| Update | Servers' CPU time | Segments | Latency |
|---|---|---|---|
| Read | 30-34 ms | 810 | 16-21 ms |
| Durable write | 200-330 ms | 3,600-11,600 | 73-81 ms |
| Early write, before | 1,050-1,170 ms | 59,000-68,000 | 128-135 ms |
| Early write, treated as durable (chosen; one run) | 212 ms | 3,300 | 78 ms |

An early acknowledgment may depend on 64 points at most, so it waited for 136 of the 200 syncs. The session's next update
then conflicted with a commit that was not yet durable, and each of its participants watched each open point. An update of
more than 64 nodes is now always durable.

Left as it is:

- The client makes 400 `send` calls per update, and on loopback each also runs the receiver's TCP: 9-12 ms of CPU time.
- Each node asks each peer for its progress every 4 s. That is 50 exchanges per second for a node, but 10,000 for a machine
  with 200 nodes, and by this count about half of the durable write's segments. A longer interval would keep more outcomes in
  every checkpoint.

## Backup

One request was in flight, so the source's disk read, both checksums and the transfer ran in turn.

| Change | 1.5 GiB |
|---|---|
| The source reads one piece ahead | Copied in 3.4-4.4 s instead of 6.3-6.8 s (three alternating runs) |
| The tool keeps freed buffers in its heap | 50,000 page faults instead of 430,000, and 1.1-1.3 s of system time instead of 2.4-2.6. The disk's noise hid the effect on wall time. |
| Pieces of 4 MiB | Not built: `dd` is no faster with 4 MiB than with 1 MiB here, and the primary's event loop would stall longer. |

The floor is a read, a write and the verification's read of each byte, on one disk.

## Load

Each byte goes to the log and to the checkpoint, so the ceiling is half of `dd`'s rate; see [bulk-load.md](bulk-load.md).
In three runs in which `dd` wrote 750-1,050 MiB/s, no other chunk size or depth was faster than the default beyond the noise:

| Chunk, depth | Empty node, MiB/s | Overwriting |
|---|---|---|
| 256 KiB, 32 (default) | 321-517 | 468-639 |
| 256 KiB, 128 | 394-483 | 370-539 |
| 1 MiB, 32 | 381-529 | 434-624 |
| 64 KiB, 64 | 448-563 | 550-683 |

Going further means writing each byte once. Suspending checkpoints would only postpone the second write, and lift the bound on restart time.

## Mount

One thread read the kernel's requests and handed each to the client's thread, through a timer. Now the client's event loop
watches the FUSE descriptor. Medians in microseconds, of three runs that alternate between two mounts every 30 files:

| Operation | Two threads | One thread | Gain in each run |
|---|---|---|---|
| `stat` | 708-1,103 | 524-804 | 21-27% |
| Create, write 4 KiB, close | 1,665-2,532 | 1,266-2,009 | 19-24% |
| Open, read 4 KiB, close | 1,524-2,319 | 1,148-1,670 | 12-28% |
| `unlink` | 1,031-1,561 | 762-1,139 | 14-27% |
| Write 16 MiB | 59,000-62,000 | 53,000-58,000 | 1-12% |

The mount's CPU time fell by 21-27%. The servers' heap settings did not speed up its large files.

Whole programs on the two-thread mount of 0.1.0, on a 32-core VM at a load average of 60 to 180. A repeat on 0.2.1, on four
cores at a load average of 300, was too noisy to replace them: `tar x` took 15 to 31 s, and 5 to 16 s with the cache.

| Mount, 4 nodes with 3 replicas, 3 runs | Default | `--cache-timeout 1s` | Local disk |
|---|---|---|---|
| `tar x` of 1,613 headers, 17 MB | 5.7 to 6.4 s | 2.8 to 3.7 s | 0.07 to 0.09 s |
| `git clone` of this repository | 12 to 15 s | 2.7 to 3.4 s | 0.17 to 0.19 s |
| Compiling two C++ files | 4.1 to 4.2 s | 3.0 to 3.2 s | 2.2 to 3.1 s |
| Writing 128 MiB, with `fsync` | 1.7 to 1.9 s | 1.7 to 2.1 s | 0.12 to 0.14 s |
| Reading and comparing it | 0.35 to 0.50 s | 0.35 to 0.61 s | 0.10 to 0.13 s |
| `dbench 4` | 29 MB/s | 35 to 37 MB/s | 318 to 431 MB/s |

### `open` racing `unlink`

The mount pinned an inode from `open` to `release`. But the kernel looks a name up and opens it in two requests, and an `unlink` between them freed the
inode. `fuse_lowlevel.h` says so: an inode may receive requests until its `forget`, and its removal should wait for that. The pin now lasts from the first lookup to the `forget`.

The space is thus freed after `unlink` returns, so `statfs` waits for running reclaims. That was not enough: 11 to 54 of 750 calls passed the `forget` itself, which is asynchronous. `statfs` now also waits for the
`forget` of each closed, unlinked file, for up to 1 s and only once, since an `O_PATH` descriptor can postpone it for good. None of 750 calls then missed the space. A retry of writes after `ENOSPC` was built too, and removed because no test could reach
it: a reclaim frees 32 MiB per minitransaction, and `ENOSPC` takes two passes over all nodes.

## Process start

`minitx read` is almost all process start: half in the kernel, and a third in the dynamic loader, for 31 libraries.
`minitx --version`, mean of 150 runs, where `/bin/true` takes 0.9 ms:

| Linking | Milliseconds |
|---|---|
| As built | 9.2 |
| Not position-independent | 9.1 |
| Static Abseil | 7.8 |
| Also static libstdc++, and not position-independent | 8.0 |
| Without cpp-httplib and its four compression libraries | 7.8 |
| Static Abseil, and without cpp-httplib, OpenSSL, FUSE and prometheus-cpp | 4.0 |

The last needs a second program for TLS, the mount and the exporter, and Debian has no static
spdlog, fmt, toml++, cpp-httplib or prometheus-cpp.

Callgrind splits the 21 million instructions of a `minitx read` into 12.4 for the loader, 2.9 for the initialisation of OpenSSL that cpp-httplib runs when it is loaded, and over 4 for building and freeing the
options of all commands. TLS adds 19 million, nearly all in OpenSSL's first use of each algorithm. Medians of 200 interleaved calls on a busy machine, in ms:

| Change | Plain | TLS | Kept |
|---|---|---|---|
| None | 14.9 | 24.3 | |
| Options only up to the requested command | 14.0 | 23.2 | Yes |
| Also static Abseil | 12.2 | 21.2 | Yes, in the program; `libminitx.so` cannot link Debian's archives |
| Then hidden symbols and `--gc-sections` | 12.1 | 21.1 | No |
| Or `_exit` in place of the destructors | 11.9 | 20.5 | No: 3% is not worth losing the leak check |
| Or parsing `client.pem` once instead of twice | 12.0 | 21.1 | No |

Static OpenSSL would save more relocations, but would not get Debian's security updates. Scripts that make many calls should use the Python package.
