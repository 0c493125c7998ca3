# SW1: `down` killed a repairing replica that answered no poll

**Found by** an independent model-run review of the code.

**How it showed.** With addresses that reached no server, `down` killed a sole replica at its timeout, and 102 MiB of the node were lost.

**Cause.** `down` learned of a repair only over the network.

**Fix.** The length of the second lock of [OW1](OW1.md) grows every 100 ms during a repair, and `down` reads it in place of a poll.

**Cost.** A replica that does not handle the signal is killed after 5 s at the earliest. Without that wait, `down --timeout 1ms` killed a repairing replica in 2 of 5 runs.

**Test.** `test_down_waits_beyond_its_timeout_for_a_repair_from_memory`.
