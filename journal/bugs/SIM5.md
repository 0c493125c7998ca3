# SIM5: `replace` was refused while another replica reconnected to the manager

**Found by** the simulator.

**How it showed.** Seed 91003494 of commit 76ff72a ended with `request_refused`. Nothing is lost, and the command can be repeated.

**Cause.** A voter replaced its direct connection to the manager with one through the proxies, and counted as down for about 16 ms. The request arrived in that time.
The second evaluation from [SIM3](SIM3.md) ran just before the voter's admission, which waited for the same write, so the refusal was final.

**Fix.** The rule treats a replica that [may reconnect](STOP1.md) like one that joins a primary: the refusal is `unavailable`, and the command polls. Such a replica counts toward no quorum.

**Cost.** Just after another replica's crash, the refusal takes up to 750 ms longer.

**Test.** `QuorumRuleTest.ReplacementIsRetriedWhileAReplicaMayReconnect`.
