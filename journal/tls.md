# TLS: authentication and the record layer

## Problem

Every client connects to every node: 800,000 connections, and 4,000 new ones to a server after each failover. A plain request costs
a server 12 to 14 µs at that fan-in, so a few microseconds of TLS matter. A client's secret must not let it act as a server.

All figures are from a 32-core AMD EPYC virtual machine with OpenSSL 3.0.22, shared with builds and tests.

## Options

`tls_cost`: 4,000 connections in memory, then requests of 600 bytes with replies of 64 on random connections. Ranges of three runs.

| Design | Server handshake, µs | Client handshake, µs | Request, µs | Idle bytes |
|---|---|---|---|---|
| Mutual certificates | 485-606 | 505-635 | 5.2-5.6 | 17,600 |
| Pre-shared key with X25519 | 137-157 | 136-158 | 4.6-5.6 | 13,400 |
| Pre-shared key, no forward secrecy | 62-80 | 94-121 | 5.0-6.0 | 12,500 |
| Server certificate, then a token | 172-201 | 358-425 | 4.5-5.0 | 13,500 |
| The same, with our own record layer (removed; commit 2b46914 has it) | 215-245 | 435-507 | 1.4-1.8 | 191 |
| Server certificate and token, OpenSSL's records: first connection (chosen) | 159-237 | 328-506 | 4.5-6.0 | 13,800 |
| The same, resumed without a key exchange: later connections (chosen) | 69-102 | 96-145 | 4.4-5.4 | 12,800 |

A pre-shared key is the cheapest, but it is symmetric: whoever holds the client key can pose as a server to the other clients.
A server certificate prevents that for about 35 µs more on the server, which is the side that is short of time. Most of the client's
extra cost is certificate handling, once per node. Client certificates nearly triple the server's cost and prove no more than a token.

The first guess was mutual certificates with session tickets shared by all servers. In a prototype, resumption saved the server
almost nothing (435 against 459 µs), presumably because the ticket holds the client's certificate, which is parsed again.

## Our own record layer, and why it was removed

With 4,000 `SSL` objects a request costs 5 µs, and the cipher is a small part of that. This kernel has no kernel TLS, so the same split
is made in user space: take the traffic secrets, free the `SSL` object, and frame records with OpenSSL's AES-GCM. A prototype
with 400-byte requests separated the steps:

| State per connection | Request, µs | Idle bytes |
|---|---|---|
| An `SSL` object | 4.3-6.5 | 13,400 |
| Two cipher contexts | 4.1 | 2,349 |
| Only the keys, expanded again for every record into a shared context | 1.3 | the keys |

Expanding the key each time looked wasteful and is three times faster: the cost was cache misses. The price is about 150 lines of
security-relevant code, tested against OpenSSL with padding and key updates, and against every single-bit error and replay.

`bench kv` with 64 clients, updates per server CPU-second, three alternating runs:

| Depth | Plain | TLS |
|---|---|---|
| 1 | 32,700-41,400 | 32,100-34,700 |
| 16 | 249,000-256,100 | 231,000-245,600 |

With 4,000 client processes at 15,000 updates/s the machine was saturated by other work, and the ranges overlap (16,000-22,900 and 14,900-19,200).

It was removed all the same: nobody should have to trust an unreviewed implementation of TLS records. `SSL_read` and `SSL_write` cost 3 µs more per request
at 4,000 connections, and 13 KB per connection on each side. They run over a BIO that reads the shared socket buffer and appends to the send queue, with
`SSL_MODE_RELEASE_BUFFERS`. That BIO measures the same as a pair of memory BIOs (4.3-6.5 µs above): the time is in OpenSSL's cold state.

## Handshake bursts

16 threads open 4,000 connections at once, while an established connection sends pings. The load average was 40 to 100, so
the ranges are wide. Without TLS the burst takes 0.16 to 0.31 s.

| Server handshakes | Burst, s | Worst ping, ms |
|---|---|---|
| On the event loop | 2.3-5.6 | 590-2,490 |
| Public-key step on 4 threads | 1.5-5.9 | 110-570 |
| Every step, key derivation and `SSL_free` on the threads | 1.4-2.7 | 73-97 |
| Also the descriptor table grown before any thread starts | 1.4-2.5 | 44-330 |

The last change does not show through this noise. It stays because the kernel waits for an RCU grace period each time a threaded
process doubles the table.

A burst left the process 115 to 180 MiB larger, in the threads' malloc arenas. One `malloc_trim` after the burst brings that to 7 to 8 MiB.
A limit on concurrent handshakes would lower the peak too, but then that many stalled peers could lock everyone out.

## Reconnecting after a failover

Three changes shorten the burst:

1. Tickets that every server accepts. A resumption with a key exchange would cost about what the pre-shared key with X25519 does, which is barely
   less than a full handshake, so the exchange is skipped. That costs forward secrecy; `tls_resumption = false` restores it.
2. One handshake thread fewer than cores, and the second step of a handshake ahead of all first steps. In call order, no handshake of a burst finished until all had started.
3. A standby connection. A client that suspects its primary completes a handshake with the first other replica, which wins ties in an election,
   and sends nothing. It also stops asking the followers for 400 ms, since each refusal cost them a handshake. The servers needed no change.

`benchmarks/replication/measure_reconnection`: 4,000 client processes send 12,000 updates/s to one node, whose replicas have two cores each. An otherwise idle machine;
the longest wait of an update in ms, three alternating runs each. With 100 clients it is 240 ms after `STOP`.

| Design | `KILL` | `STOP` |
|---|---|---|
| Full handshakes | 966, 1,155, 2,462 | 1,322, 1,496, 1,501 |
| With 1 and 2 (not measured separately) | 564, 582, 802 | 684, 779, 807 |

A second comparison, of the standby connection (3):

| Design | `KILL` | `STOP` |
|---|---|---|
| With 1 and 2 | 555, 590, 635 | 661, 710, 831 |
| With 1, 2 and 3 | 300, 509 | 442, 529, 588 |

A third `KILL` run showed a failover but a longest wait of 7 ms, so its failover fell outside the measured period; it is left out. No run had an error or a second election.

## Open

With direct connections the 300 ms target is still often missed at this load, also after [further attempts](peer-connections.md); [a proxy](proxy.md) meets it. Clients whose first request comes late in the outage, and all clients if the other follower wins, still
shake hands after the election. Permanent connections to the followers would remove that, for three times the connections at 13 KB each.

## Forward secrecy for resumed connections

Skipping the key exchange (change 1 above) was the wrong default: the ticket key is derived from `cluster.pem`, so a later leak of that
file exposed nearly all recorded traffic. Resumption now always includes X25519, and saves only the certificate. The burst that
motivated the shortcut belongs to direct connections; links between hosts are opened once.

## fork

A thread that forked while another was inside OpenSSL left the child a locked OpenSSL lock. Every OpenSSL call of a client runs under that
client's mutex, so a `pthread_atfork` handler takes all those mutexes. A reader-writer lock around the calls would have done the same, but the
mutexes also give the child a consistent list of descriptors to close. OpenSSL's handler for thread exit takes a global lock outside any
mutex of ours, so a thread-local object runs it early, under the fork lock.
