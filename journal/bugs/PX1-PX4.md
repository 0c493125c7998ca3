# PX1, PX4: idle clients used up the managers' descriptor reserve (partly open)

**Found by** an independent model-run test of the proxy and the transport.

**How it showed.** With 1,024 direct clients at a limit of 1,024, a restarted replica could not register, so no failover happened. With fewer, `backup` and `enlarge` were refused as clients. `status` named no limit.

**Cause.** The reserve was assigned by a list of purposes. It omitted the connection on which each client watches each manager, and included the subscription with which a command fetches the membership.

**Fix.** A connection may use the reserve only if it has the cluster credential, and its hello shows a server or a command.

That alone failed the new test every time. The listener measured its use by the lowest free descriptor, so each refused client made room for the next one of a burst. It now counts the open descriptors above that one too.

`status` reports a leader that is at its limit. A standby serves no client, and is reported once it leads.

**Cost.** One `poll` per new client, once a server has reached its reserve.

**Test.** `test_idle_clients_leave_the_managers_to_replicas_and_commands`, `test_status_names_the_descriptor_limit_of_a_manager`.

**A second cause.** With 1,024 clients at a limit of 1,024, the leader still closed the connection of `status` in some runs. A full server had 16 slots for handshakes but accepted 32 connections per pass, so the retries of refused clients displaced handshakes before their first byte was read. A full server now has a quarter of its reserve as slots, and leaves new connections in the kernel's backlog until the oldest handshake has had 1 s. With 100 ms, starved clients still displaced each other: 8 of 8 runs failed at a load average near 200. With 1 s, 1 of 6 did, for a reason that was not recorded. The cost: a flood of silent connections limits a server that is already full of clients to one accept per slot and second. Test: `FullServerReadsTheFirstMessageOfEachConnectionOfABurst`.

**What stays open.** That cost also hits `status`: behind more stalled handshakes than the slots can expire in its 2 s, it reports the manager as down. A shorter wait per handshake was the failure above, and no other fix was tried. `test_status_reaches_a_full_manager_behind_stalled_handshakes` is expected to fail.
