# TAIL3: `replace --manager` with an older file omitted a former address

**Found by** an independent model-run test of the fix of [ADM8](LATE4-ADM8.md).

**How it showed.** A manager moved twice, the second time with the file from before the first move. After a revert to the list in between, no manager led.

**Cause.** The command recorded only the file's address as a former one.

**Fix.** It also records the present and former addresses that the running replicas know.

**Cost.** One survey of the replicas per move, which waits up to 2 s for a silent host.

**Test.** `test_move_with_an_older_file_records_the_replaced_address`.
