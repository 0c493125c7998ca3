# BUF5: a request above `max_buffer_bytes` timed out without its cause

**Found by** the test of [PD12](PD12.md).

**How it showed.** With a limit of 1 MiB, a write of 4 MiB was retried until its timeout, and the error did not name the setting.

**Cause.** The server closes the connection whose partial message exceeds the limit, and the client sent the request again.

**Fix.** A primary with a limit below the largest message names it in its `Welcome`, and after a failed attempt the client refuses a request that exceeds it by 256 KiB. A smaller excess is retried, and its timeout names the limit.
Letting one request exceed the limit, as one reply may, was rejected, since it weakens the bound on memory. The client's own `cluster.toml` can be outdated.

**First attempt (LW5).** It refused every request above the limit at once. An independent model-run test of that fix found that a mount's writes of 1 MiB then failed under a limit of 1 MiB.
They had passed whenever one read completed the request, or the server had many connections, each of which adds an allowance of 32 KiB.

**Cost.** A request that fits only through those allowances is refused if its first attempt aborts.

**Tests.** `test_request_above_the_buffer_limit_commits_or_names_the_limit`, `test_request_that_its_header_takes_over_the_buffer_limit_is_retried`.
