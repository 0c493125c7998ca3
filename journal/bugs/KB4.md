# KB4: a request behind a frozen proxy waited for its whole timeout

**Found by** the simulator (seed 11594 of 0.3.0), and shown on real processes by an independent model-run test of the proxy and the transport.

**How it showed.** A durable write ended as "outcome unknown" after 20 s, if the proxy froze just after the reply to a concurrent read.

**Cause.** Any message cancelled the link's suspicion timer, although another reply was due. The client then sent nothing, and a link detects silence only after it has sent something.

**Fix.** While a reply is due, the link probes its primary every 250 ms. [The unreleased commit](../unreleased-work.md) instead removed the timer together with the standby connection, which slows failovers, so that was not ported. Restarting the timer of 30 ms after each message would make every lock waiter probe at that rate.

**Cost.** At most four probes per second for each link that waits.

**Test.** `ClientLeavesAConnectionThatAnsweredOnlyOneOfTwoRequests`. `FormerlyFailingSeedPasses` runs the seed, but other fixes have changed its schedule.
