# KB30-idle: a new update of an idle client without a background thread stayed unknown for good

**Found by** an independent model-run test of the leads from a review of the core.

**How it showed.** The primary restarted while the client made no call for longer than `client_expiry`. Its next update had no effect, but its outcome was "dropped".

**Cause.** The client sent the prepare with its old token, before it had read the close of that connection.

**Fix.** If the event loop of such a client has not run for 10 ms, a request first runs it without sleeping. KB30 remains for a request that is sent before the close arrives.

**Cost.** Three system calls for the first request after 10 ms without a wait.

**Test.** `test_update_of_an_idle_polled_client`.
