# PX2: a primary got SIGSEGV at `max_buffer_bytes` over TLS

**Found by** an independent model-run test of the proxy and the transport.

**How it showed.** With a limit of 16 MiB and eight clients that read and wrote 8 MiB, the primary died within seconds.

**Cause.** The handler of a partly received message sends to the followers. That can reach the memory limit, and so fail the very connection that is being read.
`deliver_messages` checked for that after a whole message, but not after a partial one, and the TLS loop went on with its released stream.

**Fix.** Both paths report a closed connection to the caller.

**Cost.** None.

**Test.** `TlsConnectionMayFailInTheHandlerOfAPartialMessage`.
