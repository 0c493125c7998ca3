# HOST6: another user's sockets stalled the search for the proxy

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** Without a proxy, 30,000 listeners with its name prefix caused 3 to 10 failovers in 20 s.

**Cause.** The fix of [KB12](KB12-PX10.md) connected to every matching name, on the event loop, to learn its user.

**Fix.** `sock_diag` lists the listeners with their users, so a process connects only to trusted ones.

**Cost.** The search is still linear in the host's Unix listeners.

**Test.** `test_search_for_the_proxy_connects_to_no_socket_of_another_user`.
