# JY1: withheld early results filled the table of unknown outcomes

**Found by** an independent model-run test of the fix of [CX5](CX5.md), before its release.

**How it showed.** After 65,536 withheld results, a committed update ended with `kInvalidArgument`, and a real unknown outcome was forgotten. Each result also kept its read data.

**Cause.** The first fix entered every withheld result into that table, to reuse `get_outcome`.

**Fix.** A withheld result has its own callback and timer, and enters the table only if its timeout expires.

**Cost.** None.

**Test.** `ClientStateTest.WithheldResultWaitsOnlyForItsOwnNodeAndIsNoUnknownOutcome`.
