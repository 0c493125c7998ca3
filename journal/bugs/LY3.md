# LY3: `status --check` passes with a broken link between two standby managers (open)

**Found by** an independent model-run test of the fix of [PD6](PD6.md).

**How it showed.** A firewall dropped the managers' port between the two standbys, and `status` stayed healthy. After the leader's host died, no manager led, and a node committed nothing.

**Cause.** Nothing reports whether the standbys reach each other.

**Fix.** None yet. Each manager could return the peers without a status in its reply to `CheckManagerDisk`.

**Test.** `test_broken_link_between_standbys_is_a_problem`, an expected failure.
