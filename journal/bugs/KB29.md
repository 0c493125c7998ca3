# KB29: a hot compare loses goodput under overload (partly fixed)

Listed among the known limits of 0.3.0 by a model-run review.

The question was whether aborts and retries cause the loss. `bench hot --scenario compare --nodes-per-update 3 --clients 96
--timeout 700ms` ran twice with `--depth 512 --rate 7000` for 4 s, on a machine with a load average near 40. It committed 148 and 87
updates/s, against 408 to 1,195 in a closed loop.

A commit took 2.3 attempts. For about 28,000 timed operations per run, node 0 counted 32,400 and 37,647 failed compares, and 0 and 222 forced
aborts. That is little more than one failure per operation, so there is no abort storm.

`simulated_contention --private-nodes 2 --clients 96 --no-bystander --durable --replicas 3 --sync-us 3000` shows a part of the loss: 300 commits/s in a closed loop,
and 187 with `--rate 2000 --timeout-ms 700 --warm-up-ms 1500`. Early updates lose nothing, nor do updates of one node. The likely cause is that each failed first attempt logs votes on
the other participants, so that a commit waits for a sync in flight and then for its own.

**Change.** A client that has recently found a range contended sends the compares of a first attempt to their node alone (`request_compare_check`).
The simulation now makes 300 commits/s under overload too, which confirms that cause. If the compares pass, the update has taken one more round trip.

Real processes still miss the target of 80%. The same `bench hot` ran on four nodes of three replicas, for 2 s in a closed loop (1,250 to 1,460 commits/s) and then for 3 s at six times that rate.
Three alternating runs on a 32-core VM with a load average of 2 to 7:

| Version | Goodput, as a share of the closed loop |
|---|---|
| Before | 69%, 48%, 40% |
| After | 68%, 64%, 61% |

The rest of the loss was not profiled. An earlier prototype that was not kept reached 71 to 85%.

**Test.** `HotWordOverloadTest.DurableUpdatesOfThreeNodesKeepTheirGoodput` covers the simulated part. Only the benchmark shows the rest.
