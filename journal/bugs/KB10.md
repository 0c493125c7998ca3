# KB10: any local user could use a default loopback cluster, or pose as its stopped servers

**Found by** a model-written review of the manual, and shown by an independent model-run test of the proxy and the guards.

**How it showed.** A user who could not read the cluster's directory took the cluster id from `/proc/net/unix`, and then read, wrote and enlarged a node.
After `down`, that user's servers on the same ports received the owner's write and acknowledged it.

**Cause.** Without TLS, every TCP peer and every process at the proxy's socket counted as a holder of the cluster credential.

**Fix.** `TcpConnection` no longer grants a credential by itself. Without TLS, each end asks the kernel for the user of the other socket, and trusts only root,
itself and the owner of `cluster.toml`. The proxy applies the same rule to `SO_PEERCRED`. This is ported from [the unreleased commit](../unreleased-work.md), without its
fallback to `/proc/net/tcp`. A client now consults the listener's owner only for a connection that awaits `accept`, not for one that the server has closed.

Two traps: older kernels report a socket without an inode (before `accept`, after `close`) as root's, and a lookup that misses returns the listener on that port.
A server trusts neither.

| Rejected option | Why |
|---|---|
| TLS or a token by default | Existing clusters would stay open, or need new files beside each copy of `cluster.toml`. |
| Unix sockets | The stored membership holds `host:port`. |

**Why its test failed CI in that commit.** The foreign listener accepted one connection and exited. The running replica also reconnects to the manager's port. When it came first,
`status` found a closed port, and so did not name the foreign user. That was a race in the test, not a hole. The listener now reads every connection, the test waits for the replica's
before it runs `status`, and all must be empty.

**Cost.** One netlink exchange per connection, and none per message. A loopback cluster that several users share needs credentials.

**Tests.** `test_only_the_owner_of_the_cluster_file_gets_access`, `test_a_process_sends_nothing_to_the_port_of_another_user`, `SocketOwnerTest`.
