# FY11: a rename committed after the write before it was rolled back

**Found by** an independent model-run test of the clients.

**How it showed.** With early acknowledgments, a program wrote `frame.tmp` and renamed it to `frame`. A power loss undid the write, the rename succeeded, and an empty file replaced the durable one. Only the next `sync` failed.

**Cause.** The library acknowledged the rollback notice by itself and sent the rename again; see [FX1](FX1.md).

**Fix.** Each rename, removal and truncation fails with `EIO` unless it starts after `sync` or `on_rollback` has reported the last rollback.

Refusing every update would keep the whole order, as a session does. But released programs may rely on the documented behavior that writes continue after a rollback. The manual says where they need a `sync`.

**Cost.** A program with early acknowledgments and without `on_rollback` must call `sync` after such an error.

**Test.** `RollbackStepTest.NoUpdateDiscardsAFileWhoseNewVersionIsRolledBack`.
