# FW4: full disks made live clients lose their locks

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** After a node's disks had been full for 18 s, a waiter got 1 to 10 of 16 held locks, and their holders got `EIO`.

**Cause.** A watcher counted ten reads of an unchanged record. Such a node serves reads and refuses heartbeats, so the expiry raced the next heartbeat once there was space.

**Fix.** The last five of the ten checks are updates that change nothing. The node has then accepted updates for two heartbeat intervals before each expiry.

**Cost.** Five more updates for each watcher of a dead client.

**Test.** `LockTest.FullDisksExpireNoHolder`.
