# SIM4: the simulator demanded an outcome from a client that it had cut off beyond `client_expiry`

**Found by** one of the test suite's simulator seeds, after a change of the schedules.

**How it showed.** `no_progress`, for an update with an unknown outcome.

**Cause.** The check was wrong. The lasting fault ends when the other clients have finished, which took 6.7 s on 72 nodes, with a `client_expiry` of 4 s.
The check allowed an expiry only for settings below 1 s.

**Fix.** It also allows an unknown outcome for the client of a lasting fault that took `client_expiry` or longer, for the operations that it submitted before the end of that fault.
That includes a paused client whose connections stayed open.

**Cost.** None.

**Test.** That seed passed with the fix. None is pinned, because seeds differ between builds.
