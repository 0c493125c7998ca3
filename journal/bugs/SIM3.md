# SIM3: `replace` is refused in the millisecond after a failback (open)

**Found by** the simulator, in 4 of 50,000 seeds.

**How it showed.** A healthy node was said to need the replica. Nothing is lost, and the command can be repeated.

**Cause.** In the one seed that was traced, the other follower reported a catch-up while it joined the new primary.

**Fix.** None was tried. The manager could answer `unavailable` until the failure entry is stored, so that the command retries.

**Cost.** None yet.

**Test.** None. `minitx_simulator --seed 52044067` shows it at commit c65ef42, but only in the release build: the sanitizer build passes that seed.
