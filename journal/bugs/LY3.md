# LY3: `status --check` passed with a broken link between two standby managers

**Found by** an independent model-run test of the fix of [PD6](PD6.md).

**How it showed.** A firewall dropped the managers' port between the two standbys, and `status` stayed healthy. After the leader's host died, no manager led, and a node committed nothing.

**Cause.** Nothing reported whether the standbys reach each other.

**Fix.** Each manager returns the peers without a status in its reply to `CheckManagerDisk`. A running one is a problem, and clears `failover_ready`.

**Cost.** None.

**Test.** `test_broken_link_between_standbys_is_a_problem`.
