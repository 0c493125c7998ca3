# MZ9, MZ10: two remainders of the change notices (open)

**Found by** an independent model-run test of the [change notices](../mount-change-notices.md). No fix has been tried.

| Id | How it showed | Probable cause | Test, an expected failure |
|---|---|---|---|
| MZ9 | After racing opens with `O_CREAT` and `O_TRUNC` on three mounts, `FIONREAD` was too high in 11 to 15 of 750 checks, for up to 30 ms. | The reply to a write raises the size to its end even after a later truncation, and the reload can only follow that reply. | `test_racing_truncating_opens_leave_no_old_size` |
| MZ10 | A mount took 40 s to stop while one of its processes ignored the break of a lease. | The stop awaits the helper that waits for the lease. | `test_a_lease_delays_no_stop_of_its_mount` |
