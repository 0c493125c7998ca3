# JX1, JX2: the host journal stays unused on one host (open)

**Found by** an independent model-run test of the host journal. Both cost only speed.

| Bug | How it showed | Cause |
|---|---|---|
| JX1 | 40 local clients that only update never turned the journal on. | Fewer than 100 local clients connect directly, so the proxy counts only their confirmations of reads as load. |
| JX2 | A node of two replicas never moved to the journal. | A primary changes a follower's route only if it has a majority without that follower. |

**State.** No fix was tried.

**Test.** `test_many_local_clients_turn_the_journal_on`, an expected failure.
