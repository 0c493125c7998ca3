# `ETXTBSY` across clients

## Problem

The kernel denies writes to a running executable only on its own mount. `cp` from another mount killed the process with `SIGBUS`. Thousands of clients may start one renderer at once,
and ordinary opens and writes must not pay for it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A shared lock | The locks of a file are one list of at most 4,096, which each change reads and compares. A lock also fences every operation of its client. |
| A list like the leases of format 3 | Only one client per commit can link its record. |
| **A kind of hold, counted in the inode with `add`** | |

An executing client has a hold in any case. A change of data compares the count with 0, or the reference count if that is 0. That item replaces the read of the lease flag;
the [totals](filesystem-update-counts.md#cost) show no more exchanges or conflicts.

The count is in the word that held the lease list, whose old bytes can be anything. The first execution initializes it and sets `extension_state`, so the upgrade
needs no scan. Old lease records are released as plain holds, and nobody follows their links.

## The other direction

The first version let an `exec` succeed while another mount had the file open for writing, and failed that mount's next write. An independent model-run test showed the result:
a program started in the middle of its `cp`. Writers now count as -1 in the same integer, as in the kernel's `i_writecount`, and each side compares only the sign.

A client has one hold per file, so a write open beside a read open must replace it, which takes two updates. Only files with an execute bit at the open pay that.
The writer of a file that gets the bit later still has the first behavior.

## Dead clients

A count names no client. The sweeper finds dead ones, but at 8 GiB/s a cycle over 2 TB takes 4 minutes. A refused writer therefore searches the state records of that one node in the background,
and stops at the first live holder. The file is writable one `client_timeout` after the first refusal.

A client that is expired by mistake loses the protection until it runs again and restores its hold.
