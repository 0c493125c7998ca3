# REV2: a proxy in its own PID namespace deposed a primary that ran a large update

**Found by** an independent model-run test of the leads from a review of the core.

**How it showed.** Four masked updates of 32 MiB caused 2 to 11 elections.

**Cause.** Such a proxy has only its pings, and reported the long step as silence. The follower accepted that report although the primary had announced the step.

**Fix.** During an extra timeout, a report of silence counts as no report.

**Cost.** A primary that hangs during an announced step is replaced up to 3 s later. An exit is still detected at once.

**Test.** `PrimaryDetectorTest.ReportedSilenceDoesNotShortenAnAnnouncedStep`.
