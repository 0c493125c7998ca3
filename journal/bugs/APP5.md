# APP5: a client hung while the file system of its `cluster.toml` did

**Found by** an independent model-run test of the client libraries.

**How it showed.** The cluster restarted while that file system was paused. `execute` then ignored its timeout on the healthy cluster.

**Cause.** A client that reaches no server reads the file again. It did so in the event loop, under its mutex.

**Fix.** A detached thread reads the file, one read at a time, and the next attempt takes the result.

**Cost.** If every known server has moved, the client finds the new managers one attempt later. A polled client starts that thread too ([CL20](CL20.md)).

**Test.** `test_client_works_while_a_read_of_the_cluster_file_blocks`.
