# FZ5: a mount that was cut off only from the node of its record opened files without protection

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** Another client expired the mount, whose later opens on other nodes succeeded. Its removed open files were then freed, and a cached file was overwritten under a shared mapping.

**Cause.** A client learned of its expiry only from its record's node, and gave new holds to that record however long its heartbeats had failed.

**Fix.** If no heartbeat has succeeded for 40 to 80% of the client timeout, and the record's node does not answer a probe, an open first creates a record on the file's node.
The client then replaces its other holds, as after an expiry. Its locks keep their record, because their fences belong to it.

**What remains.** A client that opens nothing in that time loses its holds until its next open or heartbeat, as in W34.

**Cost.** That open takes 250 ms and one update more. Each client has one more timer.

**Test.** `UnreachableRecordTest`.
