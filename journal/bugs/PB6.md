# PB6: `fs check --json` aborted on a name that is not UTF-8

**Found by** an independent model-run test for the kinds of fault that similar systems have had.

**How it showed.** A problem in a pool with a Latin-1 name ended the command with `SIGABRT`.

**Cause.** The JSON library throws on invalid UTF-8 by default.

**Fix.** The report replaces invalid bytes, as `fs pool list --json` does.

**Cost.** None.

**Test.** `test_the_check_reports_a_pool_name_that_is_not_utf_8`.
