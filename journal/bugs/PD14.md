# PD14: `add-nodes` gave new replicas the port of `proxy_port`

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** With `proxy_port` just above the ports of the servers, the new replicas exited with `Address already in use`.

**Cause.** The allocator of `add-nodes`, `add-managers` and `replace` ignored that setting.

**Fix.** It skips the port. `minitx config` refuses a file in which a server has it. Other programs accept that file, so that clients and `add-nodes --cancel` keep working.

**Cost.** None.

**Test.** `PlacementTest.NewServerDoesNotGetTheProxyPort`, `test_config_refuses_the_port_of_a_server_as_proxy_port`.
