# BUF1: a result above `max_buffer_bytes` blocked its client for good

**Found by** an independent model-run check of the fix of [HIST12](HIST12.md), which exposed it.

**How it showed.** With a limit of 16 MiB, an update that read 24 MiB committed. Its outcome stayed unknown, as did that client's later ones, and the primary used 92% of a core.

**Cause.** The reply alone exceeded the limit, which closed its connection. The client reconnected and asked for it again.

**Fix.** While a reply of over three quarters of the limit is queued, the limit grows by the buffer of one such reply. Other large replies wait meanwhile.
A relay must still fit the reply into its own limit.

**Cost.** With a limit below 43 MiB, buffers can exceed it by up to twice that reply.

**Test.** `EchoTest.ReplyAboveTheMemoryLimitArrives`.
