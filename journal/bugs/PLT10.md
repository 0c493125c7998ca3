# PLT10: a slow name server made every process look stopped

**Found by** an independent model-run test of platform support.

**Symptom.** With the first name server down, `status` said that nothing ran, and `replace` moved the running leader.

**Cause.** The 2 s timeout of a request included the name lookup.

**Fix.** The timeout starts when the lookups have ended, or after 30 s. The managers also refuse to replace one that
they are in contact with.

**Cost.** Commands wait for slow lookups.

**Test.** `test_status_waits_for_slow_name_lookups`.
