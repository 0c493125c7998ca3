# FY10: after a pause of its mount, a cached mapping mixed two versions of its file

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** Another mount rewrote the file after this one had expired. One pass over the mapping then had 1 MiB of each version, and `sendfile` returned the new one.

**Cause.** Only `read` compared the data version of a cached descriptor. Page fills took any version.

**Fix.** While a node has a cached descriptor of another version, its fills give `ESTALE`, and a new open gets another node.

**Cost.** Such a mapping or running program gets `SIGBUS`. So does a private mapping that shares its node.

**Test.** `test_a_cached_descriptor_gets_no_new_pages_after_the_expiry_of_its_mount`.
