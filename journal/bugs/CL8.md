# CL8: a client of a TLS cluster crashed at process exit

Found by an independent model-run test of the client libraries and commands. A static destructor that wrote to a new
node got SIGSEGV in 40 of 40 runs, and `exit` during a handshake in 24 to 30 of 40.

## Cause

OpenSSL's exit handler freed its global state before the application's destructors ran, and while the background thread
used it.

## Fix

When it loads, the library tells OpenSSL to register no exit handler. That has no effect if OpenSSL started earlier, as
in Python after `import ssl`. For that case, the cleanup first takes the mutex of every client and keeps it, and later
calls fail with failed precondition.

## Cost

OpenSSL's global state is not freed at exit, also for the rest of the application.

## Test

`test_tls_handshake_during_exit` in `tests/integration/test_client_scenarios.py`, which also runs under both sanitizers,
and `test_no_client_uses_openssl_after_its_exit_handler` in `tests/integration/test_python_lifetime.py`.
