# APP7: a Python exit handler from before `import minitx` found its client closed

**Found by** an independent model-run test of the client libraries.

**How it showed.** The handler's write raised `FailedPreconditionError`, and the process exited with 0.

**Cause.** The package closed every client in its own `atexit` handler, which runs before the older ones.

**Fix.** It closes them when `atexit` releases its handlers, which CPython does after the last one and before it finalizes. Stopping only the callbacks was rejected: the nodes would keep each client's outcomes until it expires.

**Cost.** None.

**Test.** `test_exit_handler_from_before_the_import_uses_the_client`.
