# Reads that the proxies confirm

## Problem

The primary confirmed each read with a round trip to its followers, which woke both of them, and the primary a second time.
[Clients that ask a follower themselves](client-confirmed-reads.md) saved the round trip, but shared nothing between clients, and raised the p99 of a dense cluster from 139 to 240 ms.
[docs/replication.md](../docs/replication.md#reads-in-one-round-trip) describes what replaces that setting.

## Choices

| Question | Chosen | Rejected on paper, and why |
|---|---|---|
| How a follower's proxy knows the promised ballot | The replica stores a tag in the rings' shared memory. | A handshake before each promise lets a paused proxy delay an election. Asking the follower wakes it. |
| The tag of a dead process | The kernel withdraws it, through a robust mutex. | Waiting for the socket's close: a proxy that was paused may handle a request first. |
| Whom to ask | Every voter, since a request is shared per host | One follower: each failed host would cost a timeout. |
| How the primary checks the voters | The `Prepare` has the sum of their random tags, so nothing is stored or allocated. | Naming them in each reply costs 16 bytes. |
| The client's wake-ups | A confirmation that precedes the reply waits for the next frame to that client. | Holding the reply in the proxy would also delay the replies of updates on that stream. |
| What a request between hosts contains | The distinct tags of one pass | All tags of the host cost one cache miss per server and request. |

## What the model showed

| Options of `verification/check_model`, after `-DCLIENT_CHECK` | Result |
|---|---|
| None | Safe, 1,433,633 states |
| `-DREPLACE`: followers and primaries are replaced and run on, and learners take over | Safe, 2,366,123 states |
| `-DREPLACE -DMAX_RESTARTS=2 -DMAX_WRITES=0` | Safe, 2,654,976 states |
| `-DREPLACE -DMAX_BALLOT=3 -DMAX_WRITES=0` | Safe, 12,178,393 states |
| `-DNO_BALLOT_COMPARISON`, `-DNO_FRESH_REQUEST`, `-DNO_TAG_BEFORE_PROMISE` | Each fails. |
| `-DREPLACE -DNO_INCARNATION` | Fails: the replaced follower confirms the old ballot. |
| `-DREPLACE -DNO_PAIRING` | Fails: a primary must stop naming a follower before a learner replaces it. |
| `-DMAX_RESTARTS=2 -DMAX_WRITES=0 -DNO_TAG_WITHDRAWAL` | Safe, 1,660,532 states |
| The same with `-DREPLACE` | Fails |
| `-DMULTI_NODE` | Fails, so the primaries still confirm reads on several nodes. |

The first guess was that the tag of a dead follower is harmless: its successor votes only after it has followed the primary, which then drops the old tag.
That holds until the primary itself is replaced and runs on, because an election among all replicas needs no voter. Hence the robust mutex.

Without the rule `fresh_ballot_tags`, 16 of 300 seeds of `stopped_clocks` fail with `dependency_cycle`. At first none did: the fault also cut the frozen primary and its client off from
their own proxies, so no stale read could travel. It now leaves them connected.

## A primary with reverted memory

A review found what the model lacks: a live snapshot reverts the primary alone, and no failover happens meanwhile. Its ballot is still current, so the tags confirmed old bytes for a client
whose connection had been idle. A read round had exposed that revert, because the follower's answer has an LSN that the primary has not sent.

| Option | Result |
|---|---|
| The tag covers the follower's last LSN | Rejected: it would change with each batch. |
| A follower withdraws its tag while it has no primary | Rejected: the reverted primary's first heartbeat would restore it. |
| **A follower draws a new incarnation when it loses its primary** | Chosen. The primary learns it only from an acknowledgment, which fails after a revert. That adds 8 to 10 bytes to each. |

## Measurements

`measure_scale.py --nodes 16 --replicas 3 --node-size 256MiB --clients 320 --duration 3s --rate 12000 --read-ratio 4`, three alternating runs against 2fe0c6d. Other loads ran on the
32-core machine, and its segments are counted too, so these figures are rough. Figures are per update with its four reads.

| | The primary confirms | The proxy confirms |
|---|---|---|
| TCP segments, which on one machine are the messages between replicas | 10.2, 12.2, 8.8 | 7.6, 7.5, 6.6 |
| Servers' CPU time, µs | 680, 727, 682 | 694, 734, 632 |
| Clients' CPU time, µs | 535, 498, 492 | 499, 507, 480 |
| p99 of updates, ms | 106, 18.4, 11.1 | 15.7, 14.9, 11.0 |

A large saving of CPU time was expected, and none is visible. Without reads, 2fe0c6d sends 4.7 segments per update at twice the rate. The likely reason is that most confirmations
shared a wake-up with a batch, and that reads on two nodes still need one.

Between hosts the gain is visible, because each confirmation also crossed two proxies. Three server hosts and one client host in network namespaces, 3 nodes of three replicas, and
`bench fs --clients 32 --rate 2000 --read-ratio 4`. Both variants ran at the same time, three times, on the 32-core machine at a load average of 110. The first is the same build, with clients that never ask.

| | The primary confirms | The proxy confirms |
|---|---|---|
| Median read, ms | 1.97, 1.95, 1.70 | 1.23, 1.58, 1.20 |
| p99 of reads, ms | 8.1, 8.6, 7.0 | 8.3, 6.9, 5.8 |
| p99 of updates, ms | 11.1, 13.1, 11.5 | 14.1, 11.8, 10.8 |
| Busiest primary, µs per request | 39, 42, 46 | 36, 34, 36 |
| Followers' wake-ups per second | 13,500, 12,300, 13,500 | 9,900, 8,400, 8,500 |
| Server hosts, µs per update with its reads | 973, 941, 1,044 | 828, 774, 832 |
| The clients' proxy, likewise | 174, 159, 164 | 210, 188, 212 |
| Clients, likewise | 514, 520, 542 | 493, 526, 521 |

One blocking C++ client on one machine gains too, although its connection to the primary is direct. `time_interfaces.py` on 16 nodes of three replicas, twice, at the same time as 0.4.0 and beside other loads.
These compare whole releases, so the 16 MiB row may have other causes.

| Median read, µs | 0.4.0 | The proxy confirms |
|---|---|---|
| 8 bytes | 157, 239 | 112, 150 |
| 1 MiB | 1,124, 1,419 | 871, 1,085 |
| 16 MiB | 33,561, 32,303 | 18,756, 21,602 |
| 128 bytes on each of two nodes, which the primaries confirm | 231, 280 | 232, 276 |
