# BUF5: a request above `max_buffer_bytes` times out without its cause

**Found by** the test of [PD12](PD12.md).

**How it showed.** With a limit of 1 MiB, a write of 4 MiB is retried until its timeout, and the error does not name the setting.

**Cause.** The server closes the connection whose partial message exceeds the limit, and the client sends the request again.

**Fix.** None yet. The server could refuse the request by its announced length, with an error that names the limit.

**Test.** `test_request_above_the_buffer_limit_commits_or_names_the_limit`, an expected failure.
