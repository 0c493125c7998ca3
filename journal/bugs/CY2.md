# CY2: a primary with an unreadable checkpoint never handed over

**Found by** an independent model-run test of the core.

**How it showed.** It rewrote its checkpoint over 130 times in 25 s. An emptied follower never got a copy, and SIGTERM never ended the primary.

**Cause.** Nothing counted repairs that had failed, so the disk passed as healthy.

**Fix.** A disk counts as unhealthy, for 60 s, once a chunk is damaged again two checkpoints after its repair. The primary then hands over.

**Cost.** None.

**Test.** `test_unreadable_checkpoint.py`.
