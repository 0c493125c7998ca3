# ZV1 to ZV3: two regressions and a remainder of the fixes of MV3 and FV6

**Found by** an independent model-run test of those fixes. All three are open, have no test, and nothing was built.

| Id | How it shows | Cause, by reading | Design |
|---|---|---|---|
| ZV1 | A mount loses a lock in a pause, runs for 3 s, and is paused for 7 s. Its mapping then has the next holder's bytes (3 of 3 runs). | `drop_unconfirmed_pages` advances `dropped_data_version` after the loss, and `read_file` serves that version without fences. | Keep the version from before the loss. |
| ZV2 | Reads or small writes behind an in-doubt lock expire their running client (2 of 2 runs per variant). | The heartbeat shares the client's part of `max_queued_request_bytes`, and the window of [FV6](FV6.md) counts neither. | Give heartbeats their own client id and connection. |
| ZV3 | 20 writes of 1 MiB behind such a lock delay a `mkdir` on that node for 29 s (2 of 2 runs). | `SendWindow` is first-in, first-out, and counts a request that waits for a lock. | The same, without the window. |
