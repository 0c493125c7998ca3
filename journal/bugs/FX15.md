# FX15: the destructor returned with most of its locks held

**Found by** an independent model-run test of the file-system library.

**How it showed.** After a client with 40,000 locked files had ended, 209 of 210 were still locked.

**Cause.** It unlocked one file at a time for 2 s, and removed the client's record only afterwards.

**Fix.** It removes the record first, which abandons all locks at once. With early acknowledgments it syncs before that, as an unlock does.

**Cost.** None.

**Test.** `LockTest.TheDestructorReleasesMoreLocksThanItCanUnlock`.
