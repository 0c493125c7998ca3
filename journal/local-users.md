# Other users of a loopback cluster

## Problem

A cluster without credentials gave every local user the cluster's rights. Any user could also bind the proxy's abstract socket name, and
root's proxy then exited with "already running". The fix could not slow the commit path of the one-machine cluster.

## Who may connect

| Option | Why not |
|---|---|
| TLS by default | Encrypts every message. An existing cluster would need new files, and so would each copy of `cluster.toml`. Not built. |
| A token without encryption | The same files. The client must authenticate the server first, or whoever listens on a stopped server's port collects the token. Not built. |
| Unix sockets with `SO_PEERCRED` | Addresses are `host:port` in the stored membership. Not built. |
| **Ask the kernel for the owner of the other TCP socket** | Chosen: no file, no message, and existing clusters are covered at their next start. |

One `sock_diag` request finds a socket by its four-tuple. `strace -c` on a replica under `bench kv` showed 5 such checks, one per accepted connection, in 16,818 reads. No message pays for it.

Two traps: a socket without an inode, which is one before `accept` or after `close`, is reported as root's by older kernels, and a lookup that misses
returns the listener on that port. A server trusts neither. A client asks for the listener instead. `/proc/net/tcp` is the fallback for kernels without `tcp_diag`.

## The proxy's name

A socket in the file system needs a directory that all of a cluster's processes on a host know and only trusted users can write, and they
may have different copies of `cluster.toml`. A secret name does not stay secret, because `/proc/net/unix` lists it. So the proxy takes a random
suffix if another user has one of its names, and a process that finds no trusted proxy at the usual name searches that list. The search cannot be
limited to a name that answers: a socket that is bound and does not listen refuses like a free name.

## The same fault elsewhere

The test lets the other user lock every file that it can open. That found three more ways to block a start: `flock` on the cluster's directory, a read
lock on `<data_directory>.lock`, and `flock` on a data directory. None of the locked files is readable by others now. What remains is the TCP port of a stopped server.
