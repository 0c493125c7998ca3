# BUF5: a request above `max_buffer_bytes` timed out without its cause

**Found by** the test of [PD12](PD12.md).

**How it showed.** With a limit of 1 MiB, a write of 4 MiB was retried until its timeout, and the error did not name the setting.

**Cause.** The server closes the connection whose partial message exceeds the limit, and the client sent the request again.

**Fix.** A primary with a limit below the largest message names it in its `Welcome`, and the client refuses a larger request before it sends any part.
Letting one request exceed the limit, as one reply may, was rejected, since it weakens the bound on memory. The client's own `cluster.toml` can be outdated.

**Cost.** Such a request is also refused on a server with so many connections that its allowance of 32 KiB for each would have let it pass.

**Test.** `test_request_above_the_buffer_limit_commits_or_names_the_limit`.
