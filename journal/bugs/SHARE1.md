# SHARE1: one open vote stops a node with a small `max_queued_request_bytes`

**Found by** the promise check in CI, in `lose_manager_state` with one replica.

**How it showed.** With the setting at its minimum of 64 KiB, a node refused an 8-byte `add` for 20 s while another node was down: `queued_bytes=114388 client_queued_bytes=0`.

**Cause.** A vote on a 100,000-byte register stayed open until its other participant returned, and exceeded the limit by itself. The share that each client can always use was 1/4096 of the limit, or 16 bytes, which fits no request.

**Fix.** That share is at least 1 KiB.

**Cost.** With a setting below 4 MiB, the bound of Z4 grows by up to 1 KiB per client. The default is unaffected.

**Test.** `OpenVotesOfOtherClientsGetNoSmallUpdateRefused`. The promise check is unchanged. With that register in 30% of the operations instead of 1%, one of four runs failed in the same way before the fix, and none after it.
