# UNIT1: `systemctl stop minitx.target` returned while the servers still ran

**Found by** a model-run review of the units. The developer reproduced it in 3 of 3 stops under a user instance of systemd 252, without the units' `User=` and sandbox settings.

**How it showed.** The manager and the proxy were still running after the command, so a script could go on before a hand-over had ended.

**Cause.** systemd orders a target after the units that it wants, so it stops the target first. `systemctl` waits only for that job.
Also, the default stop timeout of 90 s was shorter than the 2 min of `minitx down`.

**Fix.** The services are ordered after the target, and have 2 min. In the same three stops, all processes had then ended.

**Cost.** `systemctl start minitx.target` returns before the processes are started; it never waited until they served. A unit with `After=minitx.target` is no longer ordered after them.

**Test.** `test_a_stop_of_the_target_waits_for_each_service_as_long_as_down`, which checks only the unit files.
