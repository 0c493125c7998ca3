# UW3: a mount's guards block the passing of descriptors (open)

**Found by** an independent model-run test of the fix of [PB5](PB5.md).

**How it shows.** With 1,100 files open for writing on a privileged mount, another process of its user with a limit of 1,024 gets `ETOOMANYREFS` from `sendmsg`.

**Cause.** Each guard is a descriptor in flight, and Linux counts those per user against the sender's limit.

**Fix.** None was tried. Registered files of io_uring, or at most 512 guards, might avoid it.

**Test.** None.
