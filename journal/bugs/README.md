# Bugs

One file per bug: who found it, how it showed, its cause, the fix, its cost and its test. The README lists [those that are open](../../README.md#known-issues).

| Bug | What happened |
|---|---|
| [API1](API1.md) | of several concurrent `sync` calls, only one reported a rollback |
| [API2](API2.md) | a `read` into a shared mapping lost pages |
| [API3](API3.md) | a refused `flock` waiter released the lock that another waiter had just got |
| [API4, API5, API8](API4-API5-API8.md) | asynchronous writes were reordered or lost, and a mapping undid a write of its own mount |
| [API6](API6.md) | a small write got `ENOSPC` while a larger request of the same client failed |
| [API7](API7.md) | one lock call with an unknown outcome made a whole mount give `EIO` |
| [API9](API9.md) | a writeback replaced a modification time that was set after the store |
| [API10](API10.md) | the child of a fork hung in an inherited `FileSystem` |
| [API11](API11.md) | after an `rmdir` that raced with a rename, a live directory listed as empty |
| [API12](API12.md) | a write on a healthy node took blocks on an unavailable one |
| [CL1](CL1.md) | a call during process exit committed bytes that the application never wrote |
| [CL2](CL2.md) | `load` without `--overwrite` replaced a concurrent durable write |
| [CL3](CL3.md) | `write --ack early` lost an update without a notice |
| [CL4](CL4.md) | destroying a client during a blocked call hung or crashed |
| [CL5, OP15](CL5-OP15.md) | a failed output gave a false exit code after a commit |
| [CL6](CL6.md) | `load` failed if its pipe paused |
| [CL7](CL7.md) | the documented pkg-config build miscompiled file-system coroutines |
| [CL8](CL8.md) | a client of a TLS cluster crashed at process exit |
| [CL9](CL9.md) | the task queue example lost and invented tasks |
| [CL10](CL10.md) | the child of a fork inside a call spun, or repeated the parent's callbacks |
| [CL11](CL11.md) | the child of a fork could not resolve host names |
| [CL12](CL12.md) | Python's garbage collector freed a client that a finalizer then used |
| [CL13](CL13.md) | an empty node id made `load` overwrite node 0 |
| [CL14](CL14.md) | `execute_with_retry` took twice its timeout |
| [CL15](CL15.md) | Python raised `RollbackError` without its epoch and ids |
| [CL16](CL16.md) | a path with `LINK/..` named another cluster, and `connect` could abort the process |
| [CL17](CL17.md) | a client kept 32 MiB after a large failed compare |
| [CL18](CL18.md) | a result was delivered as committed after its rollback notice had been acknowledged |
| [CL19](CL19.md) | an item that was copied within its minitransaction committed a wrong mask |
| [CL20](CL20.md) | three invalid arguments got other errors, and a polled client started threads |
| [CLOCK1](CLOCK1.md) | the correction of a slow wall clock counts twice in start times (open) |
| [CORE2](CORE2.md) | a two-node update on a slow link never committed |
| [CORE3](CORE3.md) | a replica whose data directory was removed kept giving durable acknowledgments |
| [CORE4](CORE4.md) | failover and failback alternate without backoff |
| [DATA1](DATA1.md) | a `rename` over a directory gave `ENOENT` in a race |
| [DATA2](DATA2.md) | removed log files went unnoticed if the next frame started a new segment |
| [FORCE1, FORCE2](FORCE1-FORCE2.md) | a forced recovery takes two old disks for current ones (open) |
| [FORCE3](FORCE3.md) | two forced recoveries use the same ballot (open) |
| [FORCE4](FORCE4.md) | a loopback cluster of user 65534 in a user namespace refuses itself (open) |
| [FORCE5](FORCE5.md) | `force-recovery` refuses a waiting node whose primary runs (open) |
| [FS1](FS1.md) | a store through a mapping was lost if the stale page already had its value |
| [FS2, FS3](FS2-FS3.md) | a lock holder with a mapping got a wrong size after another mount's truncation |
| [FS4](FS4.md) | an unlock that had timed out released a later lock |
| [FS6](FS6.md) | a detached mount of `.` still unmounted its successor |
| [FS7](FS7.md) | the end of a split `writev` was appended twice if a buffer changed during the call |
| [FS9](FS9.md) | a large writable mapping lost all its cached pages again and again |
| [H2, PR12](H2-PR12.md) | a silent coordinator's locks waited for a timer |
| [H3, PR10](H3-PR10.md) | a client whose wall clock was ahead never committed on a contended word |
| [H4, H5](H4-H5.md) | a crash undid early acknowledgments older than 200 ms |
| [H6](H6.md) | a silent client's reservations blocked a range for seconds |
| [HOST1](HOST1.md) | raising `primary_timeout` by a rolling restart caused failovers |
| [HOST2, HOST8](HOST2-HOST8.md) | `commands.lock` made `up` and `down` fail |
| [HOST3](HOST3.md) | root's backup could give its data to another user |
| [HOST4](HOST4.md) | root could not reach a loopback cluster that it had initialized for the service user |
| [HOST5](HOST5.md) | root read a secret through the service user's link |
| [HOST6](HOST6.md) | another user's sockets stalled the search for the proxy |
| [HOST7](HOST7.md) | servers in a user namespace admitted every unmapped user |
| [HOST9](HOST9.md) | root without `CAP_CHOWN` could not start a cluster in another user's directory |
| [HOST10](HOST10.md) | `up` ignored an address that a host has through a local route |
| [HOST11](HOST11.md) | root's `bench fs --journal` and `fs mount` followed another user's links |
| [HOST12](HOST12.md) | the owner of `cluster.toml` chooses where root's commands write (open) |
| [HOST13](HOST13.md) | a descriptor from before the upgrade still blocks a replica (partly open) |
| [HOST14](HOST14.md) | 512 slow requests blocked the exporter |
| [HOST15](HOST15.md) | a long `Range` header crashed the exporter |
| [HOST16](HOST16.md) | with `--log-file /dev/stderr`, a closed pipe still killed a primary |
| [KB1](KB1.md) | a forced recovery lost a durable update although two of three disks were intact |
| [KB2, MNT13](KB2-MNT13.md) | `RWF_APPEND` overwrote another mount's append, and `RWF_NOAPPEND` appended |
| [KB4](KB4.md) | a request behind a frozen proxy waited for its whole timeout |
| [KB5, MNT11, MNT8](KB5-MNT11-MNT8.md) | an open file kept its old size for good, and one unavailable node stopped all refreshes |
| [KB6](KB6.md) | a signal test ended its pytest worker |
| [KB7](KB7.md) | a node serves old bytes from old disks |
| [KB7b, REC7](KB7b-REC7.md) | a node serves from old disks although an absent server knows better (open) |
| [KB8, REC9](KB8-REC9.md) | a graceful stop left no witness of the last updates |
| [KB9, CORE1](KB9-CORE1.md) | with one broken link, a dead client's locks stayed |
| [KB10](KB10.md) | any local user could use a default loopback cluster, or pose as its stopped servers |
| [KB12, PX10](KB12-PX10.md) | another local user could keep the proxy or a replica from starting |
| [KB13](KB13.md) | damage to the last log frame of a sole replica silently dropped a durable update |
| [KB14](KB14.md) | a mapped page was written back whole, over another mount's synced bytes |
| [KB15, W33, W34](KB15-W33-W34.md) | state that one kernel or one client cannot share |
| [KB16](KB16.md) | `bench` overwrites foreign data that looks like its own |
| [KB19](KB19.md) | a backup of release 0.2.1 can omit a durable update |
| [KB20](KB20.md) | a directory gave `ENOSPC` while `df` showed 90% free |
| [KB21](KB21.md) | a failback stops a node if the manager fails |
| [KB22](KB22.md) | a reverted manager omitted an added node |
| [KB23](KB23.md) | a dead client's locks stayed while any node was down |
| [KB25](KB25.md) | latent damage on one follower turned the crash of the primary into an outage |
| [KB27, PR3, PR4](KB27-PR3-PR4.md) | one legal request, or its undo, took quadratic time and deposed primaries |
| [KB29](KB29.md) | a hot compare loses goodput under overload |
| [KB30](KB30.md) | a client with a lost backup marker was refused, and some outcomes stay unknown |
| [KB31](KB31.md) | a replaced only manager led again after a restart |
| [KB32](KB32.md) | a client's false vote LSN kept an outcome for ever, and malformed server messages aborted a replica |
| [KB34](KB34.md) | a follower applied its whole backlog in one step, and one that kept crashing exceeded the log bound |
| [LIB1](LIB1.md) | `load` refused the file system in its own input |
| [LIB2](LIB2.md) | a restore into a cluster from which the backup descends could not start |
| [LIB3](LIB3.md) | an emptied manager of a restored cluster ended its running clients |
| [LIB4](LIB4.md) | the task queue example hung on memory that had been used |
| [LIM1](LIM1.md) | `bench` reported a timeout as a wrong answer |
| [LIM2](LIM2.md) | after a writeback error, the POSIX lock of a dead process stayed |
| [LIM4](LIM4.md) | a node with over 4 GiB of kept results wrote a checkpoint that it could not read |
| [MEM1](MEM1.md) | a replica that missed the first start counts as a lost disk |
| [MGR1](MGR1.md) | `replace` on both sides of a partition split a node of two replicas |
| [MGR2](MGR2.md) | a replaced only manager that was cut off still added nodes |
| [MGR3](MGR3.md) | a manager that moved back got its former address and exited |
| [MGR4](MGR4.md) | an obsolete list of 0.3.0 kept a manager out after the upgrade |
| [MGR5](MGR5.md) | two `add-managers` commands gave two leaders |
| [MNT1, MNT2, MNT17](MNT1-MNT2-MNT17.md) | the kernel kept an old size of a file that another mount had changed |
| [MNT3](MNT3.md) | a permission that one mount had revoked was not enforced on another |
| [MNT4](MNT4.md) | two mounts held one exclusive lock |
| [MNT5](MNT5.md) | a `writev` append of 3,000 bytes was interleaved with those of another mount |
| [MNT6, PUB5, LIM3](MNT6-PUB5-LIM3.md) | `fsync` succeeded although a rollback had undone the update |
| [MNT7](MNT7.md) | a removed file kept its space |
| [MNT9](MNT9.md) | an update failed 30 s after `--timeout` |
| [MNT10](MNT10.md) | `open(O_CREAT)` gave `ESTALE` when it raced with another user |
| [MNT12](MNT12.md) | an unprivileged write kept a set-user-id bit |
| [MNT14](MNT14.md) | a lookup that waited for a node blocked its whole directory |
| [MNT15](MNT15.md) | a mount died with SIGFPE after `fs format --overwrite` |
| [MNT16](MNT16.md) | `rename` ignored the sticky bit in a race |
| [MNT19](MNT19.md) | the shared locks of several dead mounts expired one after another |
| [MNT20](MNT20.md) | `fs check` accepted data beyond a file's size |
| [NODE2](NODE2.md) | idle clients filled the bound on retained bytes |
| [NODE3](NODE3.md) | after a segment switch, an early result needed three syncs |
| [NODE4](NODE4.md) | a copy that did not fit beside the old data waited, and `status` said "wait" |
| [OP1](OP1.md) | concurrent `replace` commands emptied every replica of a node |
| [OP2, REP12](OP2-REP12.md) | replacing the primary of two replicas needed a forced recovery |
| [OP3](OP3.md) | a backup failed when a new replica became the primary |
| [OP4](OP4.md) | a backup kept polling a deposed primary |
| [OP5, OP6, OP8](OP5-OP6-OP8.md) | commands trusted an outdated `cluster.toml` |
| [OP9](OP9.md) | hosts that restored different backups formed one cluster |
| [OP12](OP12.md) | a node with a full disk counted as available |
| [OP13](OP13.md) | a low `--max-rate` failed the backup of an idle cluster |
| [OP16](OP16.md) | `replace` in a partition split the cluster |
| [OP17, OP18](OP17-OP18.md) | a replica that moved back got its former address |
| [OP19](OP19.md) | with `ip_nonlocal_bind`, `up` started other hosts' processes |
| [OP20](OP20.md) | `inspect` hid a damaged manifest copy of a backup |
| [OP21](OP21.md) | two lost disks revived a deposed primary |
| [OP22](OP22.md) | a backup across a forced recovery held half of a minitransaction |
| [OP23](OP23.md) | a backup over a slow link kept restarting its copies |
| [PLT1](PLT1.md) | no manager led after an etcd with authentication was restored |
| [PLT2](PLT2.md) | adding managers on etcd ended all failovers |
| [PLT3](PLT3.md) | root's commands followed links of the service user |
| [PLT4](PLT4.md) | an etcd endpoint whose IPv6 address has a letter never connected |
| [PLT5](PLT5.md) | root's `add-nodes` and `restore` left files that the service user could not open |
| [PLT6](PLT6.md) | the exporter never learned of added managers |
| [PLT7](PLT7.md) | an application built for 0.2.1 loaded the 0.3.0 library and read wrong attributes |
| [PLT8](PLT8.md) | the rollback alert misses a rollback that a failover follows (open) |
| [PLT9](PLT9.md) | a reused IP address made healthy replicas exit across the cluster |
| [PLT10](PLT10.md) | a slow name server made every process look stopped |
| [PLT12](PLT12.md) | an edit of `cluster.toml` dropped its access control list |
| [PR1, H1](PR1-H1.md) | an outcome stayed unknown after a disconnection of 0.1 s |
| [PR2, H7](PR2-H7.md) | `allocate` failed although enough bits were clear |
| [PR5](PR5.md) | a read that waited for 8 in-doubt bytes made updates of unlocked bytes abort |
| [PR6, LIM5](PR6-LIM5.md) | replicas kept results without bound |
| [PR7](PR7.md) | masked compares on a hot bitmap caused an abort storm |
| [PR8](PR8.md) | waiting reads used four times `max_queued_request_bytes` |
| [PR9](PR9.md) | read-only compares cut a word's updates to 2 a second |
| [PR11](PR11.md) | a result listed only the first failure of its participant |
| [PUB1, PUB2](PUB1-PUB2.md) | a full log pipe stopped a node, and a closed one killed its primary |
| [PUB3](PUB3.md) | a detached mount unmounted its successor |
| [PUB4](PUB4.md) | a foreign server at one stopped host's address made `connect` fail |
| [PUB6](PUB6.md) | a caller outside the mount's PID namespace could not be killed |
| [PUB7](PUB7.md) | the mount aborted when it could not start a thread |
| [PX1, PX4](PX1-PX4.md) | idle clients used up the managers' descriptor reserve |
| [PX2](PX2.md) | a primary got SIGSEGV at `max_buffer_bytes` over TLS |
| [PX3](PX3.md) | a full proxy closed the streams of running clients, and kept those of paused ones |
| [PX5, REP14](PX5-REP14.md) | with proxies, a `primary_timeout` above 2 s was ignored |
| [PX6](PX6.md) | one unauthenticated request made the exporter allocate 1 GiB |
| [PX7](PX7.md) | a burst of large writes made a primary close its followers |
| [PX8, PX11](PX8-PX11.md) | proxies took a slow link for a dead one |
| [PX9](PX9.md) | a hung proxy on a server's host cost its clients 2.5 s, not 1.5 s |
| [REC1](REC1.md) | an interrupted forced recovery dropped its loss acceptance, or disabled a later old-disk check |
| [REC2](REC2.md) | an earlier failover hid a later loss |
| [REC3](REC3.md) | after a forced recovery, one `execute` was applied twice |
| [REC4](REC4.md) | after a forced recovery, healthy nodes decided one update differently |
| [REC5](REC5.md) | the only current disk was erased when it returned to a node that served from old disks |
| [REC8](REC8.md) | an interrupted `add-managers` left two leaders |
| [REP1, OP10, KB11](REP1-OP10-KB11.md) | a copying or lagging follower counted as current |
| [REP2](REP2.md) | a forced recovery reused a ballot, and later durable updates vanished |
| [REP3, ST3, CORE5](REP3-ST3-CORE5.md) | one follower's full disk or absence filled the disks of the other replicas |
| [REP4](REP4.md) | elections alternate between the replicas of a minority |
| [REP5, OP11, PLT11](REP5-OP11-PLT11.md) | a manager that could not store its state was healthy |
| [REP6](REP6.md) | without a manager, a disk stall stops a node |
| [REP7, ST8](REP7-ST8.md) | a replica with a full disk never exited after SIGTERM |
| [REP8, OP7](REP8-OP7.md) | a forced recovery applies an update that was reported as aborted |
| [REP9](REP9.md) | with slow syncs on all replicas, primaries handed over forever |
| [REP10, W20](REP10-W20.md) | a new leader overwrote what only a late manager knew |
| [REP11](REP11.md) | a new primary without its manager link is never replaced |
| [REP13](REP13.md) | one broken link to the leading manager prevents a failover |
| [REP15](REP15.md) | a failback without a quorum stops a serving node |
| [REP16](REP16.md) | the managers' consensus lost stored changes |
| [REP17](REP17.md) | a forced recovery promoted a copy that a catch-up had erased |
| [REP18, CORE6](REP18-CORE6.md) | a stopping standby took the leader's majority away too early |
| [SIM1](SIM1.md) | a replica that stops with the leading manager exits before its successor serves (open) |
| [ST1](ST1.md) | one flipped bit made a primary discard its intact image, and replicas erased their copy before they had another |
| [ST2](ST2.md) | a restart after mostly-zero writes needed memory without a bound |
| [ST4](ST4.md) | a stalled copy or a slow backup grew the primary's checkpoint file without a bound |
| [ST5](ST5.md) | one unreadable block stopped a replica at every start |
| [ST6](ST6.md) | a directory without its last log segments passed as intact |
| [ST7](ST7.md) | a user's file named `log-20270108` in a data directory was overwritten |
| [ST9](ST9.md) | a follower on disk never freed a chunk that was overwritten with zeros |
| [ST10](ST10.md) | replicas crashed under the documented `ulimit -v` |
| [TOOL1](TOOL1.md) | `load` overwrote files on an added node |
| [TOOL2](TOOL2.md) | the first mount after an upgrade from 0.2.1 overwrote other data on an added node |
| [TOOL3](TOOL3.md) | a second restore kept the cluster id, and an old client read older bytes |
| [TOOL5](TOOL5.md) | `down` stopped another cluster on the same data root |
| [TOOL6](TOOL6.md) | `enlarge` beside `add-managers` removed the new managers from the file |
| [TOOL7](TOOL7.md) | a backup aborted a primary whose log had a frame above 128 MiB |
| [TOOL8](TOOL8.md) | `df` failed until an added node had started |
| [TOOL9](TOOL9.md) | concurrent restores from one backup directory failed |
| [TOOL10](TOOL10.md) | an added node that was started without `format` never served |
| [TOOL11](TOOL11.md) | `postinst` reset permissions, and failed if the group existed |
| [TOOL12](TOOL12.md) | a new host ignored the cluster's base port |
| [TOOL13](TOOL13.md) | `inspect` ignored a damaged membership file |
| [UNR1](UNR1.md) | a client refused the bytes of an enlarged node after the managers had lost their state |
| [UNR2](UNR2.md) | Ctrl-C could leak a Python call |
| [W14](W14.md) | with a read lease, a stopped clock gives stale reads |
| [W15](W15.md) | a primary that only the clients cannot reach is never replaced |
| [W23, REC6](W23-REC6.md) | formatted directories counted as intact copies of a node that had served |
| [W39](W39.md) | a read-only backup could not be inspected or restored |
