# FX3: a format succeeded although a rollback had undone a part of its erasure

**Found by** an independent model-run test of the file-system library.

**How it showed.** After a power loss during a format with early acknowledgments and `may_overwrite`, old data served as a group's bitmaps.

**Cause.** The erasure was early, and nothing later compared it. See [FX1](FX1.md).

**Fix.** Every scan, erasure and update of a format or an adoption is durable.

**Cost.** One sync for each erased range of up to 2 MiB.

**Test.** `FormatRollbackTest.AFormatErasesAllOtherData`.
