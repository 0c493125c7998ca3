# PX9: a hung proxy on a server's host cost its clients 2.5 s, not 1.5 s

**Found by** an independent model-run test of the proxy and the transport.

**How it showed.** An update took 2.5 s after that proxy was paused.

**Cause.** After an established link had timed out, new streams waited for a second link to time out too.

**Fix.** Any timeout marks the host as silent, so streams connect directly until a new link is established. The same case now takes 1.51 s.

**Cost.** After a short stall, more connections are direct until they move back.

**Test.** `HungServerProxyCostsOneTimeout`.
