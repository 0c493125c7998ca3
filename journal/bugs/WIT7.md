# WIT7: a client behind silent servers missed the poll of a restart (partly open)

**Found by** a review of the fix of [WIT1](WIT1.md).

**How it showed.** A client reached only a sole replica, which lost power and returned on an old disk. The client was trying eight silent servers in turn, and the node served old bytes.

**Cause.** The restart waited for one attempt of 2.25 s, and a client could need one per server.

**Fix.** After 2.25 s without contact to the leader, a client tries all replicas in parallel, or with more than 32 replicas all hosts, up to 128 at a time. The restart waits for as many attempts as that takes.
A replica now tells the client whether it reaches the leader, and keeps the connection, so an outage of the managers causes one handshake per connection and 30 s.

**Rejected.** Waiting one attempt per server, which is 22 minutes with 600 replicas. Noticing a silent manager sooner: with a heartbeat every 1 or 1.5 s, or a timeout of 250 or 500 ms, hundreds of 4,000 clients left the busy manager of `OnePollFindsTheWitnessAmongThousandsOfClients`.

**Second fix.** A connection to the leader that fell silent in the last 3.5 s before the poll also made a client miss it. No earlier wait removes that interval, but the leader knows that a peer has not replied. It then polls once more, 4.9 s later.
That showed a further flaw: a busy leader could spend the whole timeout on sending 4,000 requests, and end the poll before it read any reply. The timeout now starts in the next pass.

**Third fix (LW3).** An independent model-run test of the second found that a reset of that connection within 250 ms before the poll also hid the client. A client now sends `Disconnect` when it closes, and any other end of a subscription shortly before the poll causes the second one.

**Fourth fix.** A replica now tells the leader whether it relays any witness, and of each such connection that ends without a `Disconnect`. The loss of either causes the second poll.
`client_poll.pml` showed that a reset which only the leader receives needs a longer memory of such losses, 4.9 s in place of 2.65 s. Three simulated attempts did not show that case, so only the model tests it.

**Still open.** With more than 32 replicas, those of one host are tried in turn, and the restart waits for only one attempt. A replica that answers but reaches no leader keeps the client for 30 s.
A process that uses half of its descriptor limit opens no parallel connections, and a replica at its limit refuses witnesses. The second fix had neither limit, and that caused [QZ1](QZ1.md).

**Failed attempt (RV1, RV4).** The 128 connections were divided among the replicas, whatever their hosts, and the restart waited for the largest group. That closed the case of silent replicas in the simulation, and `up` of 600 replicas took 16 s in place of 4 s.
An independent model-run test found two regressions, so it was undone.

- With 126 replicas, TLS and 192 clients on three cores, a kill of the only manager lowered the commits from 185 to 2 per second for the whole outage. The 24,000 handshakes timed out, and were repeated.
- The connections of 4 clients in one process used half of its 1,024 descriptors. 18 of its 20 clients then missed the poll, and their nodes served old bytes.

With c connections, a client needs n / c attempts for n replicas, so each design trades the wait against the load. These were not built.

| Design | Problem |
|---|---|
| Wait one attempt per replica of the largest group | 14 s for 200 hosts of three replicas, and 22 minutes for one host of 600. |
| Wait one more attempt per unregistered replica of a host | It needs 30 s for each that answers, and delays every restart beside a dead replica. |
| Try further replicas of a host only after a timeout there | An overloaded host would get more handshakes, as in the failed attempt. |

**Cost.** Up to 128 more connections per client while it reaches no leader, which can [overload the servers](RV5.md). 2.25 s more per restart for each further 128 hosts. 4.9 s more per restart beside a paused or silent client or replica, or a client that is killed meanwhile.

**Test.** `SilentServersTest.ClientReturnsBeforeThePollAfterAPowerLoss`, `ClientBehindManySilentHostsIsAsked`, `SilentLeaderLinkTest`, `ClientWhoseSubscriptionIsResetJustBeforeThePollIsAsked` and `RelayedClientTest`.
`ClientWitnessKnownBugTest` has the expected failures. `SilentClientsDelayARestartByOneMorePoll` and the tests with `pause_beyond_client_poll` allow exactly those 4.9 s more.
