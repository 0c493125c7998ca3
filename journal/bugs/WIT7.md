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

**Still open.** With more than 32 replicas, the replicas of one host are tried in turn. A replica does not tell the leader of a witness connection that is reset just before the poll, and one at its descriptor limit refuses witnesses.
A process that uses half of its descriptor limit opens no parallel connections; see [QZ1](QZ1.md).

Three designs for the replicas of one host were worked out, and none was built. With c connections, a client needs n / c attempts for n replicas, so each trades the wait against the load.

| Design | Problem |
|---|---|
| Wait one attempt per replica of the largest group | 14 s for 200 hosts of three replicas, and 22 minutes for one host of 600. |
| At least 32 groups, whatever the hosts | 43 s for that host. Its 4,000 clients would make 64,000 handshakes per second whenever no manager leads. |
| Try all replicas of a host at once after a timeout there | An overloaded host would get 600 times the handshakes. |

That test named two cheaper designs for a part, also not built: one more attempt for each unregistered replica of a host, and one connection per replica up to 128 of them.

**Cost.** Up to 128 more connections per client while it reaches no leader. 2.25 s more per restart for each further 128 hosts. 4.9 s more per restart beside a paused or silent client or replica, or a client that is killed meanwhile.

**Test.** `SilentServersTest.ClientReturnsBeforeThePollAfterAPowerLoss`, `ClientBehindManySilentHostsIsAsked` `SilentLeaderLinkTest` and `ClientWhoseSubscriptionIsResetJustBeforeThePollIsAsked`. `ClientReachesTheOnlyAnsweringReplicaOfAHost` is an expected failure.
`SilentClientsDelayARestartByOneMorePoll` and the tests with `pause_beyond_client_poll` allow exactly those 4.9 s more.
