# AUDIT1 to AUDIT7: three replaced tests were weaker than their originals

**Found by** an independent model-run review of the tests that changed since 0.3.0.

| Id | Gap | Repair |
|---|---|---|
| AUDIT1 | `LossAcceptanceIsStoredBeforeThePromotion` read no data. A mutation that commits an aborted update passed all replica tests. | A test of the original scenario, which fails with that mutation |
| AUDIT2 | `lose_manager_state` always forced a recovery, and no longer checked M6. | `lose_manager_state_without_override` |
| AUDIT3 | After an accepted loss, the simulator allowed the loss of arbitrarily old updates. | It requires the single-node updates that were durable 100 ms before. It still accepts any number of `kDataLoss` errors in such a run. |
| AUDIT4 | The simulator's `move_manager` forces a change in more cases than it must. | None: the release had no approval to check, and the narrower rule had too few seeds. |
| AUDIT5 | `test_two_lost_hosts_are_replaced_only_with_the_override` never left the override out. | It does. |
| AUDIT6 | A backup said that updates were lost after an override that lost none. | It says that they may be. |
| AUDIT7 | The tests of OP14 covered a held lock, but no dependency on the lost node. | A test of that case |

**Cost.** None.
