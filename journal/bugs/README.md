# Bugs

One file per bug: who found it, how it showed, its cause, the fix, its cost and its test. Many describe forced recovery or the mount's write-back, which 0.5.0 has removed.
A bug marked *open*, or a remainder of it, is in the [known issues](../../docs/known-issues.md), which are current. These open ones are described elsewhere:

| Bug | Entry |
|---|---|
| KB17, KB18 | [impossibility-arguments](../impossibility-arguments.md) |
| PAD1, POLL1, TRUNC1 | [mount-kernel-limits](../mount-kernel-limits.md), [mount-change-notices](../mount-change-notices.md) |

## Transactions and overload

| Bug | What happened |
|---|---|
| [CLOCK1](CLOCK1.md) | the correction of a slow wall clock counted twice in start times |
| [CORE2](CORE2.md) | a two-node update on a slow link never committed |
| [DEFER2](DEFER2.md) | two concurrent large updates of one client never committed over a slow link |
| [FLOW2](FLOW2.md) | contended multi-node writes of 64 KiB or more lost over half of their goodput |
| [H2, PR12](H2-PR12.md) | a silent coordinator's locks waited for a timer |
| [H3, PR10](H3-PR10.md) | a client whose wall clock was ahead never committed on a contended word |
| [H6](H6.md) | a silent client's reservations blocked a range for seconds |
| [HIST2](HIST2.md) | a primary without a quorum made a live client keep its locks on healthy nodes |
| [HIST3](HIST3.md) | a retried request that waited for bytes in doubt locked a healthy node for 2 s at a time |
| [HIST4](HIST4.md) | a compare loop on a word inside a larger reserved range starved |
| [HIST7](HIST7.md) | a request that met a short lock inherited another request's wait for bytes in doubt |
| [HIST8](HIST8.md) | updates that only compared a word delayed its writers by 0.5 s |
| [HIST10](HIST10.md) | each unused reservation aborted all queued requests of a live client |
| [HIST11](HIST11.md) | a large update over a slow link never committed if one of its words was contended |
| [KB27, PR3, PR4](KB27-PR3-PR4.md) | one legal request, or its undo, took quadratic time and deposed primaries (*open*) |
| [KB29](KB29.md) | a hot compare loses goodput under overload (partly fixed, *open*) |
| [KB30](KB30.md) | a client with a lost backup marker was refused, and some outcomes stay unknown (*open*) |
| [KB32](KB32.md) | a client's false vote LSN kept an outcome for ever, and malformed server messages aborted a replica (*open*) |
| [LOCK2](LOCK2.md) | one change of a compared header started a lasting abort storm |
| [NODE2](NODE2.md) | idle clients filled the bound on retained bytes |
| [PASS1](PASS1.md) | an immediate retry of a multi-node update omits its failed allocations |
| [PR1, H1](PR1-H1.md) | an outcome stayed unknown after a disconnection of 0.1 s |
| [PR2, H7](PR2-H7.md) | `allocate` failed although enough bits were clear |
| [PR5](PR5.md) | a read that waited for 8 in-doubt bytes made updates of unlocked bytes abort |
| [PR6, LIM5](PR6-LIM5.md) | replicas kept results without bound |
| [PR7](PR7.md) | masked compares on a hot bitmap caused an abort storm |
| [PR8](PR8.md) | waiting reads used four times `max_queued_request_bytes` |
| [PR9](PR9.md) | read-only compares cut a word's updates to 2 a second |
| [PR11](PR11.md) | a result listed only the first failure of its participant |
| [SHARE1](SHARE1.md) | one open vote stops a node with a small `max_queued_request_bytes` |
| [UNR3](UNR3.md) | abandoned reservations of many clients delayed a range's updates |
| [LX2](LX2.md) | a failed compare omitted a failed allocation |
| [DX1](DX1.md) | behind one lock in doubt, an update took a time quadratic in the waiters |
| [DX11](DX11.md) | the exit of a client with many reads behind one lock blocked the primary |
| [REV2](REV2.md) | a proxy in its own PID namespace deposed a primary that ran a large update |
| [BX4](BX4.md) | a paused coordinator's lock stayed while another node loaded its image |
| [BX6](BX6.md) | a silent coordinator's queued updates took a hot lock one by one |
| [BX7](BX7.md) | the kill of the coordinator of a 100-node update stalled the whole cluster |
| [BX8](BX8.md) | an allocation waited for a stopped node although other bits became free |
| [CX1](CX1.md) | a retry loop that compared one contended word and modified another starved |
| [CX7](CX7.md) | a durable loop that read before each retry starved beside early loops |
| [DX3](DX3.md) | reads with many items made a primary grow by 5 MiB per open request |
| [DX4](DX4.md) | masked writes during a sync stall cost 48 bytes per byte of their masks |
| [DX7](DX7.md) | after timeouts, each prepare listed all of its client's unresolved attempts |
| [DX8](DX8.md) | an update with many items that did not commit left its pages resident |
| [DX9](DX9.md) | scattered reads of an empty node left up to 2 GiB of page tables |
| [BX5](BX5.md) | a client that closed during a read of a paused node left its locks on healthy nodes |
| [KZ6](KZ6.md) | a client that closed with unsent output left its locks on healthy nodes |
| [LW1](KZ6.md) | a closing client gave up on a slow link |
| [RW5](KZ6.md) | a closing client gives up on a very slow link (*open*) |
| [CY3](CY3.md) | a client that was cut off from one node could not read durable bytes of another |
| [KB30-idle](KB30-idle.md) | a new update of an idle client without a background thread stayed unknown for good |
| [CZ3](CZ3.md) | after a reused ballot, a client called an update durable that no disk had ever had |
| [KZ4](KZ4.md) | after `poll(0)`, an idle client's new update still stayed unknown for good |
| [BX3](BX3.md) | after the graceful stop of a sole replica, bytes of other nodes were unreadable |
| [KZ5](KZ5.md) | after the graceful stop of a replicated node, bytes of other nodes were unreadable |

## Early results

| Bug | What happened |
|---|---|
| [DEFER1, DEFER3](DEFER1-DEFER3.md) | the log's backlog omitted resumed writes and commit records |
| [EXIT1](EXIT1.md) | a crash during a burst of costly retries undid an early result older than 200 ms |
| [FLOW1](FLOW1.md) | a burst of commit records lets a crash undo early results older than 200 ms |
| [H4, H5](H4-H5.md) | a crash undid early acknowledgments older than 200 ms |
| [HIST1](HIST1.md) | a request with many items delayed the sync of earlier acknowledgments |
| [HIST6](HIST6.md) | a crash undid a read of the gap between two of many writes |
| [HIST9](HIST9.md) | a burst of large early writes was undone after more than 200 ms |
| [LOCK5](LOCK5.md) | a burst of early writes below 16 KiB was undone after more than 200 ms |
| [NODE3](NODE3.md) | after a segment switch, an early result needed three syncs |
| [PASS2](PASS2.md) | a crash during a burst of large reads undid an early result older than 200 ms |
| [TAIL1, TAIL4](TAIL1-TAIL4.md) | bursts of small early updates were still undone after more than 200 ms |
| [UNDO1](UNDO1.md) | the time of a rollback was quadratic in its depth |
| [BX1](BX1.md) | a crash during a long undo lost early results up to 566 ms old |
| [SX3](SX3.md) | the retirement of many commits delayed early results, and deposed the primary (SX4) |
| [CZ4](CZ4.md) | one node's background writes let a power loss undo old early results of another |
| [CZ6](CZ6.md) | a node's own checkpoint kept its early result unsynced beyond 200 ms |
| [LX1](LX1.md) | a kill after a pause undid early results that were as old as the pause |
| [LZ1](LZ1.md) | without a proxy, early results delay the failover after a kill (*open*) |
| [LZ2](LZ2.md) | the first fix of LX1 made the lock waiters of durable updates wait for the disk |
| [LZ3](LZ3.md) | one unreadable sector of `log.tail` stopped the replica after every start |
| [LZ5](LZ5.md) | the first fix of LX1 kept a dead coordinator's locks while another participant's disk was frozen |

## Storage

| Bug | What happened |
|---|---|
| [ADM3](ADM3.md) | damage at the end of a sole replica's log silently dropped a durable update |
| [ADM9](ADM9.md) | without its directory, a sole replica cannot return the bytes of a pending update (*open*) |
| [ADM10](ADM10.md) | a replica exited if a file was removed while it created it |
| [COLD1](COLD1.md) | requests wait for whole chunks after a restart (*open*) |
| [CORE3](CORE3.md) | a replica whose data directory was removed kept giving durable acknowledgments |
| [D10](D10.md) | the log of a follower with slow checkpoints had no bound |
| [DATA2](DATA2.md) | removed log files went unnoticed if the next frame started a new segment |
| [FULL1](FULL1.md) | one full disk of three failed updates |
| [FUZZ2](FUZZ2.md) | a malformed snapshot aborted the replay of the log |
| [KB13](KB13.md) | damage to the last log frame of a sole replica silently dropped a durable update (*open*) |
| [KB34](KB34.md) | a follower applied its whole backlog in one step, and one that kept crashing exceeded the log bound |
| [LIM4](LIM4.md) | a node with over 4 GiB of kept results wrote a checkpoint that it could not read |
| [LOG2](LOG2.md) | damage to an empty last frame stopped a sole replica |
| [LOG3](LOG3.md) | a sole replica that is upgraded on a full disk serves no reads |
| [LOG4](LOG4.md) | a replica exited if a surplus segment was removed during its truncation |
| [NODE4](NODE4.md) | a copy that did not fit beside the old data never completed |
| [REP3, ST3, CORE5](REP3-ST3-CORE5.md) | one follower's full disk or absence filled the disks of the other replicas |
| [ST1](ST1.md) | one flipped bit made a primary discard its intact image, and replicas erased their copy before they had another |
| [ST2](ST2.md) | a restart after mostly-zero writes needed memory without a bound |
| [ST4](ST4.md) | a stalled copy or a slow backup grew the primary's checkpoint file without a bound |
| [ST5](ST5.md) | one unreadable block stopped a replica at every start |
| [ST6](ST6.md) | a directory without its last log segments passed as intact |
| [ST7](ST7.md) | a user's file named `log-20270108` in a data directory was overwritten |
| [ST9](ST9.md) | a follower on disk never freed a chunk that was overwritten with zeros |
| [ST10](ST10.md) | replicas crashed under the documented `ulimit -v` |
| [WIT3, WIT5](WIT3-WIT5.md) | a sole replica missed files that were moved, or removed during a repair |
| [COPY1](COPY1.md) | a copy over one data directory destroyed a durable update of another node |
| [COPY2](COPY2.md) | a copy from the last 5 s before a crash overwrote the shared host journal |
| [JY4](JY4.md) | an old copy of an idle follower still overwrote the shared journal |
| [GX1](GX1.md) | a moved sole replica gave durable results before its copied files were synced |
| [CY1](CY1.md) | a voter lost a durable update to one flipped bit in its journal's last frame |
| [SY1](SY1.md) | the journal position in a follower's metadata could lag without bound |
| [JX3](JX3.md) | the journal of a follower that crashed just before its grant kept changing |
| [REV13](REV13.md) | two replicas of one node linked one journal |
| [REV9](REV9.md) | a follower exited if the seal of its journal found no space |
| [DX2](DX2.md) | with syncs of 21 to 60 ms, a checkpoint wrote one block per sync |
| [DX5](DX5.md) | under sparse writes, a follower on disk held its whole image in memory |
| [DX6, DX10, DX12](DX6-DX10-DX12.md) | a replica needed more address space than documented (*partly open*) |
| [JX1, JX2](JX1-JX2.md) | the host journal stays unused on one host (*open*) |
| [OZ8](OZ8.md) | `down` killed a sole replica during its repair from memory |
| [CY4](CY4.md) | removed `membership.*` files were not rewritten |
| [LY1](LY1.md) | a blocking checkpoint let a power loss undo old early results of another node |

## Replication and elections

| Bug | What happened |
|---|---|
| [ADM5](ADM5.md) | recurring disk stalls of the primary restarted a follower's copy without end |
| [ADM7](ADM7.md) | a follower with two names counted twice, and a durable write was lost |
| [BUF3](BUF3.md) | `status` counted a node as available whose stalled primary could not hand over |
| [CHK2](CHK2.md) | a stopping follower exited during another replica's copy |
| [CORE4](CORE4.md) | failover and failback alternated without backoff |
| [GATE1](GATE1.md) | open votes with aligned add items delayed the failover of a silent primary by up to 3 s |
| [HIST12](HIST12.md) | a record above `max_buffer_bytes` stopped a node, and its elections used 40 ballots a second |
| [HIST13](HIST13.md) | on a busy machine, an update that read 30 MiB deposed healthy primaries |
| [HIST14](HIST14.md) | a follower under repair confirmed records that its restart would drop |
| [HIST15](HIST15.md) | an interrupted repair of a follower stopped its node with a false report of lost updates |
| [KB21](KB21.md) | a failback stopped a node if the manager could not store the ballot (*open*) |
| [KB25](KB25.md) | latent damage on one follower turned the crash of the primary into an outage |
| [LATE2](LATE2.md) | a restarted follower that had missed scattered updates never caught up |
| [OP12](OP12.md) | a node with a full disk counted as available |
| [OPER1, OPER2](OPER1-OPER2.md) | a follower without a link to its primary counted as current |
| [PASS4](PASS4.md) | a burst of large reads deposed a healthy primary |
| [REP1, OP10, KB11](REP1-OP10-KB11.md) | a copying or lagging follower counted as current |
| [REP4](REP4.md) | elections alternated between the replicas of a minority |
| [REP6](REP6.md) | without a manager, a disk stall stopped a node |
| [REP7, ST8](REP7-ST8.md) | a replica with a full disk never exited after SIGTERM |
| [REP9](REP9.md) | with slow syncs on all replicas, primaries handed over forever |
| [REP11](REP11.md) | a new primary without its manager link was never replaced |
| [REP13](REP13.md) | one broken link to the leading manager prevented a failover |
| [REP15](REP15.md) | a failback without a quorum stopped a serving node |
| [SIM1](SIM1.md) | a stopping primary exited before its successor served |
| [SIM6](SIM6.md) | a stopping replica exited while its successor reconnected to the manager |
| [SIM7](SIM7.md) | a primary with a stalled disk and no successor was elected again and again |
| [STOP1](STOP1.md) | a graceful stop ended its wait when a replica reconnected |
| [TRACE1](TRACE1.md) | updates with many overlapping integers depose a healthy primary |
| [VOTE6](VOTE6.md) | a broken link and a bad disk of the primary stopped a node |
| [VOTE7](VOTE7.md) | `status` gave no remedy for a first start that waits for a bad disk |
| [W14](W14.md) | with a read lease, a stopped clock gives stale reads |
| [W18](W18.md) | ballots can run out, and a copy can repeat (*open*) |
| [WIT6](WIT6.md) | a read of over 8,192 pages failed while the followers' disks were full |
| [REV12](REV12.md) | the last bytes of a large write entered a follower's log as a batch |
| [REV5](REV5.md) | a proxy confirmed a deposed primary's read for a dead follower |
| [CY2](CY2.md) | a primary with an unreadable checkpoint never handed over |
| [CZ1](CZ1.md) | a power loss destroyed a sole replica whose `manifest.1` was damaged or removed |
| [CZ2](CZ2.md) | a graceful stop discarded the only copy of a removed file |
| [LZ6](LZ6.md) | a graceful stop discarded the only copy of a truncated or replaced file |
| [TW1](TW1.md) | a slow read of the log ended a stop before its verification |
| [OV1](OV1.md) | a failing export of a second plan made a finished backup unrestorable |
| [SV3](OV1.md) | an export removed the operator's directories `export-*` |
| [OV2, salvage](OV2-salvage.md) | a replica's former disk proved a node complete |
| [OV3](OV3.md) | `status --check` passed while a replica refused every client at a lowered descriptor limit |
| [TOOLS1](TOOLS1.md) | six faults of the operator's tools (one *open*) |
| [TOOLS2](TOOLS2.md) | a chunk repair across an `enlarge` fails, and `config --update` reverts a move (*open*) |
| [TAIL9](TAIL9.md) | one unreadable block hid the whole tail file (partly fixed) |
| [TW2](TW2.md) | a proxy that stops before its followers leaves its journals |
| [TW3](TW3.md) | a sole replica on a full disk exited without verifying its files |
| [TW4](TW4.md) | a killed export left a partial node that counted as finished |
| [SW3](SW3.md) | an import wrote to `log.tail` before its manifest had committed |
| [SW4](SW4.md) | a transient read error gave two log segments one sequence |
| [SW5](SW5.md) | one unreadable block of `log.confirmation` can make a sole replica refuse its intact log (*open*) |

## Managers and membership

| Bug | What happened |
|---|---|
| [ADD1](ADD1.md) | a new replica could get the address of an added manager that had not connected yet |
| [ADM1](ADM1.md) | a manager's first restart after the upgrade discarded its stored changes |
| [ADM6](ADM6.md) | `status` was healthy after a failed move of a manager had taken effect |
| [BUF4](BUF4.md) | `replace` counted a follower with a stalled disk as current |
| [DONE3](DONE3.md) | `replace` could leave a node without a quorum while a replica aborted an import |
| [ELECT1](ELECT1.md) | a deposed manager refused a valid `replace` |
| [ETCD2](ETCD2.md) | on etcd, a cut-off standby took the leadership from a leader with more replicas |
| [ETCD3](ETCD3.md) | on etcd, a replaced leader that keeps half of the nodes stays the leader |
| [ETCD4](ETCD4.md) | on etcd, the side of a partition without the leader has no failovers (*open*) |
| [ETCD5](ETCD5.md) | after a restore of etcd, a deposed leader's compare-and-swap could succeed |
| [MGR6](MGR6.md) | a manager on the copy of a peer's directory counted at once |
| [GROW1](GROW1.md) | the failure log grows without bound (*open*) |
| [KB31](KB31.md) | a replaced only manager led again after a restart |
| [LATE3](LATE3.md) | a manager that moved in a stopped cluster still got a former address |
| [LATE4, ADM8](LATE4-ADM8.md) | a restart with the file of an overlapping `add-managers` gave two leaders |
| [LOCK3](LOCK3.md) | an added node that never started made the restarts of other nodes wait |
| [MGR1](MGR1.md) | `replace` on both sides of a partition split a node of two replicas |
| [MGR2](MGR2.md) | a replaced only manager that was cut off still added nodes |
| [MGR3](MGR3.md) | a manager that moved back got its former address and exited |
| [MGR4](MGR4.md) | an obsolete list of 0.3.0 kept a manager out after the upgrade |
| [MGR5](MGR5.md) | two `add-managers` commands gave two leaders |
| [OP1](OP1.md) | concurrent `replace` commands emptied every replica of a node |
| [OP5, OP6, OP8](OP5-OP6-OP8.md) | commands trusted an outdated `cluster.toml` |
| [OP16](OP16.md) | `replace` in a partition split the cluster |
| [OP17, OP18](OP17-OP18.md) | a replica that moved back got its former address |
| [OPER3](OPER3.md) | on etcd, a replaced manager that returned could lead, and all failovers stopped |
| [OPER4](OPER4.md) | replacing every host changed the default proxy port |
| [PAST1](PAST1.md) | `replace` could leave a node without a quorum while a restarted replica truncated its log |
| [PLT1](PLT1.md) | no manager led after an etcd with authentication was restored |
| [PLT2](PLT2.md) | adding managers on etcd ended all failovers |
| [PLT4](PLT4.md) | an etcd endpoint whose IPv6 address has a letter never connected |
| [PROC2](PROC2.md) | `status` was healthy although no standby manager reached etcd |
| [REC8](REC8.md) | an interrupted `add-managers` left two leaders |
| [REDO1](REDO1.md) | on etcd, a leader that no replica reached kept the leadership |
| [REP5, OP11, PLT11](REP5-OP11-PLT11.md) | a manager that could not store its state was healthy |
| [REP10, W20](REP10-W20.md) | a new leader overwrote what only a late manager knew |
| [REP16](REP16.md) | the managers' consensus lost stored changes |
| [REP18, CORE6](REP18-CORE6.md) | a stopping standby took the leader's majority away too early |
| [RING1](RING1.md) | `replace` could leave a node without a quorum while a voter truncated its log |
| [SCOPE2](SCOPE2.md) | on etcd, `replace --manager` accepted a file from before `add-managers`, and failovers stopped |
| [SIM3](SIM3.md) | `replace` was refused in the millisecond after a failback |
| [SIM5](SIM5.md) | `replace` was refused while another replica reconnected to the manager |
| [START1](START1.md) | many nodes per core do not start with TLS (*open*) |
| [TAIL3](TAIL3.md) | `replace --manager` with an older file omitted a former address |
| [TOOL6](TOOL6.md) | `enlarge` beside `add-managers` removed the new managers from the file |
| [TOOL10](TOOL10.md) | an added node that was started without `format` never served |
| [TOOL12](TOOL12.md) | a new host ignored the cluster's base port |
| [UNR1](UNR1.md) | a client refused the bytes of an enlarged node after the managers had lost their state |
| [SX1](SX1.md) | after `release` on a copy, the old and the new host both served |
| [OZ3](OZ3.md) | `release` accepted a copy once the source had another path |
| [LZ4](LZ4.md) | `release` accepted a copy at the replica's first path |
| [KW3](KW3.md) | `release` accepted the directory that a replica had left for a copy |
| [UP1](UP1.md) | `up` could return before the first election |
| [LY3](LY3.md) | `status --check` passes with a broken link between two standby managers |
| [QY3](QY3.md) | a withdrawn replacement takes effect after a restart |
| [GX5](GX5.md) | a node that was restored from a salvage restarted without any witness |
| [RX6](RX6.md) | a replacement that had failed to sync gave a node two serving majorities |
| [GX8](GX8.md) | a failed replacement took effect later, and evicted the only current copy |
| [PD13](PD13.md) | a rebuilt host and its former machine both voted |
| [QY2](QY2.md) | a rebuilt host with a manager let two sides commit (*partly open*) |
| [QZ2](QZ2.md) | an empty process that never voted took the vote from the real directory (*partly open*) |
| [WIT7](WIT7.md) | a client behind silent servers missed the poll of a restart (*partly open*) |
| [LW3](WIT7.md) | a reset just before the poll hid a witness |
| [RV1, RV4](WIT7.md) | one witness connection per replica stopped commits and hid clients (undone) |
| [RV5](RV5.md) | while no manager leads, the clients' handshakes can stall the commits (*open*) |
| [EARLY9](../cost-of-fixes.md#060) | early acknowledgments are slow at high rates (*open*) |
| [QZ1](QZ1.md) | while no manager led, the clients' witness connections used up descriptors (*partly open*) |
| [LW2, LW4](QZ1.md) | a full replica closed the only connection of a witness, or none at all |
| [GX9](GX9.md) | after a failed move of the only manager, no manager could run |
| [CZ5](CZ5.md) | a replica's own delayed registration superseded it |
| [OZ6](OZ6.md) | without a leader, `status` ignored the nodes that an older file lacked |
| [KZ1](KZ1.md) | a reverted copy proved a replaced manager current |
| [CW1](CW1.md) | a replaced replica was no witness of a loss |
| [KW4, KW5](KW4-KW5.md) | an idle or an added node proved a replaced manager current |
| [RW1](RW1.md) | the manager forgot a reverted host once it was stopped |
| [RW2](RW2.md) | one reverted follower left no node a complete survivor |
| [RW3](RW3.md) | one reverted follower blocked `add-nodes` |
| [RW4](RW4.md) | an empty start right after a power failure took the vote from the real directory |
| [UW1](UW1.md) | a replacement, or the order of registrations, hid a reverted host |
| [OV2](OV2.md) | a replica's former directory counted toward a restart and `resume` |
| [SV2](SV2.md) | a former directory counts again after an interrupted catch-up of its successor (*open*) |
| [MARK2](MARK2.md) | a primary without a manager asked itself for a backup's marker |
| [SIM8](SIM8.md) | the simulator's operator waited for managers that had no majority |
| [UW2](UW2.md) | a stop on a stalled disk skips the verification |
| [UW3](UW3.md) | a mount's guards block the passing of descriptors |
| [KZ2](KZ2.md) | a replaced sole manager confirmed its old membership |
| [OZ5](OZ5.md) | `status --check` passed although no standby manager reached a replica |
| [RZ1](RZ1.md) | a node waited after its new primary had lost the manager link |
| [RX2](RX2.md) | a replaced manager gave a deposed primary a majority |
| [RX7](RX7.md) | a replaced replica of two served its old bytes |
| [EXCL1](EXCL1.md) | reverted managers restored an exclusion |
| [KEY1](KEY1.md) | a change of the cluster token voided the proofs of running clients |
| [REV4](REV4.md) | the hand-over for an image on disk stopped a serving node |
| [RX1](RX1.md) | commits waited for a manager after a partition of 8 s |
| [RX3](RX3.md) | a reverted manager made restarts wait for a planned node |
| [RX4](RX4.md) | an emptied manager made a planned node a member |
| [RX5](RX5.md) | a manager's move bound the directories of planned replicas |
| [RX8](RX8.md) | a failback postponed an exclusion |
| [LX4](LX4.md) | a follower with a frozen disk was never excluded |
| [GX4](GX4.md) | no command moved a manager that was lost just after `add-managers` |
| [QY1](QY1.md) | a replica in a crash loop kept its node from restarting |
| [CY5](CY5.md) | a manager with only its changes file counted as having a state |

## Old disks and forced recovery

| Bug | What happened |
|---|---|
| [DONE1](DONE1.md) | a forced recovery without the witness made it undo half of a durable update |
| [DONE2](DONE2.md) | the old disks of one node made intact nodes undo a part of a durable multi-node update |
| [FORCE1, FORCE2](FORCE1-FORCE2.md) | a forced recovery took two old disks for current ones (*open*) |
| [FORCE3, KB7(d), LATE1, ADM2](FORCE3.md) | two primaries served in one ballot, and their records were taken for the same |
| [FORCE5](FORCE5.md) | `force-recovery` refused a waiting node whose primary ran |
| [FUZZ1](FUZZ1.md) | a false commit decision and a crash make a node wait for an operator |
| [KB1](KB1.md) | a forced recovery lost a durable update although two of three disks were intact |
| [KB7](KB7.md) | a node serves old bytes from old disks (*open*) |
| [KB7b, REC7](KB7b-REC7.md) | a node served from old disks although an absent server knew better |
| [KB8, REC9](KB8-REC9.md) | a graceful stop left no witness of the last updates |
| [KB22](KB22.md) | a reverted manager omitted an added node (*open*) |
| [LOCK1](LOCK1.md) | a forced recovery splits an update of other nodes if its only witness is absent |
| [LOCK6](LOCK6.md) | a client's proof stops no node if the managers were reverted too |
| [MARK1](MARK1.md) | the old disks of one node made an intact node lose a durable write (*open*) |
| [MEM1](MEM1.md) | a replica that missed the first start counted as a lost disk |
| [NEXT1](NEXT1.md) | after a reused ballot, a forced recovery committed an aborted update |
| [NODE1, NODE5](NODE1-NODE5.md) | after a forced recovery, healthy nodes and clients disagreed on what was undone |
| [OP2, REP12](OP2-REP12.md) | replacing the primary of two replicas needed a forced recovery |
| [OP14](OP14.md) | after the loss of one node, bytes of the others could never be read |
| [OP21](OP21.md) | two lost disks revived a deposed primary |
| [PAST2](PAST2.md) | the old disk of one node made an intact node undo half of a durable update |
| [REC1](REC1.md) | an interrupted forced recovery dropped its loss acceptance, or disabled a later old-disk check |
| [REC2](REC2.md) | an earlier failover hid a later loss |
| [REC3](REC3.md) | after a forced recovery, one `execute` was applied twice |
| [REC4](REC4.md) | after a forced recovery, healthy nodes decided one update differently |
| [REC5](REC5.md) | the only current disk was erased when it returned to a node that served from old disks |
| [REP2](REP2.md) | a forced recovery reused a ballot, and later durable updates vanished |
| [REP8, OP7](REP8-OP7.md) | a forced recovery applied an update that was reported as aborted |
| [REP17](REP17.md) | a forced recovery promoted a copy that a catch-up had erased |
| [SCOPE1](SCOPE1.md) | after a reused ballot, a forced recovery aborts durable updates that the current disks hold |
| [SCOPE3](SCOPE3.md) | after a cluster has served from a snapshot, a forced recovery can abort durable updates that its disks hold |
| [SIM2](SIM2.md) | a client kept its data-loss errors after the operator had accepted the loss |
| [TERM1](TERM1.md) | a forced recovery from a node's current disks truncated their durable updates |
| [TERM2, TERM4 to TERM7](TERM2-TERM4-TERM5-TERM6-TERM7.md) | an abandoned history still displaced or stopped the current one |
| [W23, REC6](W23-REC6.md) | formatted directories counted as intact copies of a node that had served |
| [WIT1](WIT1.md) | one replica with a slow link blocked every restart for ever |
| [WIT2](WIT2.md) | old disks served if their snapshot was older than a node's first start |
| [WIT4](WIT4.md) | a restart waited for an added manager that had never run |

## Proxies and connections

| Bug | What happened |
|---|---|
| [BUF1](BUF1.md) | a result above `max_buffer_bytes` blocked its client for good |
| [BUF2](BUF2.md) | a paused relay looked stalled, and large relayed reads never finished |
| [FLOW4](FLOW4.md) | relayed reads never finished if four of them exceeded the relay's `max_buffer_bytes` |
| [HIST5](HIST5.md) | with a lasting broken link, the outage returned every minute |
| [HOST1](HOST1.md) | raising `primary_timeout` by a rolling restart caused failovers |
| [KB4](KB4.md) | a request behind a frozen proxy waited for its whole timeout |
| [KB9, CORE1](KB9-CORE1.md) | with one broken link, a dead client's locks stayed |
| [PASS3](PASS3.md) | large reads of several relayed clients time out (*open*) |
| [PLT9](PLT9.md) | a reused IP address made healthy replicas exit across the cluster |
| [PUB4](PUB4.md) | a foreign server at one stopped host's address made `connect` fail |
| [PX1, PX4](PX1-PX4.md) | idle clients used up the managers' descriptor reserve (*open*) |
| [PX2](PX2.md) | a primary got SIGSEGV at `max_buffer_bytes` over TLS |
| [PX3](PX3.md) | a full proxy closed the streams of running clients, and kept those of paused ones |
| [PX5, REP14](PX5-REP14.md) | with proxies, a `primary_timeout` above 2 s was ignored |
| [PX7](PX7.md) | a burst of large writes made a primary close its followers (*open*) |
| [PX8, PX11](PX8-PX11.md) | proxies took a slow link for a dead one |
| [PX9](PX9.md) | a hung proxy on a server's host cost its clients 2.5 s, not 1.5 s |
| [TAIL2](TAIL2.md) | a client whose link dropped only large packets was never relayed |
| [VOTE1, VOTE2, VOTE3](VOTE1-VOTE2-VOTE3.md) | three delays of the relays |
| [VOTE4](VOTE4.md) | a client that only awaited a dependency was never relayed |
| [VOTE5, VOTE9](VOTE5-VOTE9.md) | a relay had no backpressure, and counted its sockets twice |
| [W15](W15.md) | clients that could not reach a healthy primary committed nothing |

## Backup and restore

| Bug | What happened |
|---|---|
| [ADM4](ADM4.md) | a running backup failed at its cut after a move of the only manager |
| [ETCD1](ETCD1.md) | on etcd, `restore` accepted a target that had served from another backup |
| [KB19](KB19.md) | a backup of release 0.2.1 can omit a durable update |
| [LIB2](LIB2.md) | a restore into a cluster from which the backup descends could not start |
| [LIB3](LIB3.md) | an emptied manager of a restored cluster ended its running clients |
| [OP3](OP3.md) | a backup failed when a new replica became the primary |
| [OP4](OP4.md) | a backup kept polling a deposed primary |
| [OP9](OP9.md) | hosts that restored different backups formed one cluster |
| [OP13](OP13.md) | a low `--max-rate` failed the backup of an idle cluster |
| [OP20](OP20.md) | `inspect` hid a damaged manifest copy of a backup |
| [OP22](OP22.md) | a backup across a forced recovery held half of a minitransaction |
| [OP23](OP23.md) | a backup over a slow link kept restarting its copies |
| [PROC3](PROC3.md) | on etcd, a repeated restore succeeded, but no node served |
| [REDO2](REDO2.md) | a backup across a forced recovery held parts of single-node minitransactions |
| [TOOL3](TOOL3.md) | a second restore kept the cluster id, and an old client read older bytes |
| [TOOL7](TOOL7.md) | a backup aborted a primary whose log had a frame above 128 MiB |
| [TOOL9](TOOL9.md) | concurrent restores from one backup directory failed |
| [TRACE2](TRACE2.md) | a backup stopped a node whose primary had no link to the manager |
| [W39](W39.md) | a read-only backup could not be inspected or restored |
| [GX2](GX2.md) | a salvage took a node from a replaced replica, and called it lossless |
| [GX3](GX3.md) | `cutover` succeeded beside an unmounted disk, and the old cluster served again |
| [GX7](GX7.md) | outdated summaries of destroyed hosts proved a lagging replica complete |
| [OX4](OX4.md) | `salvage plan --without HOST` took nodes from that host |
| [GX6](GX6.md) | a salvage joined nodes of different backups |
| [OX9](OX9.md) | a backup across a revert joined two histories |
| [PB3](PB3.md) | a backup that was slower than the writes never ended |
| [OX2](OX2.md) | one damaged bit in a backup's log blocked its salvage |
| [OX5](OX5.md) | `salvage plan` refused a large summary |
| [OX7](OX7.md) | a repeated `salvage plan` split the backup id |
| [OUT3](OUT3.md) | a salvage called an intact copy damaged |
| [OY1](OY1.md) | a restore joined two backups after its path had changed |
| [OY2](OY2.md) | a repeated `salvage export` accepted a cluster that had served since |
| [OY5](OY5.md) | a salvage zeroed bytes that another replica had intact |
| [OY10](OY10.md) | `fs check --backup` failed on backups of 0.2.1 or earlier |
| [OX3](OX3.md) | a replica of another backup kept running, and no command named the cause |
| [OW1](OW1.md) | a repeated `down` interrupted a repair from memory |
| [OW2](OW2.md) | a failed export removed the finished node of a destroyed host |
| [OW3](OW3.md) | a sole replica on a full disk gave up its repair at a stop, and `down` reported success |
| [SW1](SW1.md) | `down` killed a repairing replica that answered no poll |
| [SW2](SW2.md) | the export of another plan replaced the repaired chunks of a destroyed host |
| [SW6](SW6.md) | a killed editor's `cluster.toml.lock` excluded the other members of a group |
| [OY7](OY7.md) | a salvage tears a durable update whose parts all survive (partly fixed) |
| [OY8](OY8.md) | a node that 0.2.1 had forced never served after the upgrade |
| [KZ3](KZ3.md) | a salvage called its result lossless although etcd knew of later updates |
| [OZ7](OZ7.md) | `cutover` could not succeed beside a read-only data disk, and a repeated export zeroed a finished node |
| [OZ9](OZ9.md) | a salvage omitted a node that its sources knew only as planned |
| [SALV1](SALV1.md) | a salvage can apply an update that its client saw aborted (*open*) |
| [SALV2](SALV2.md) | two histories with equal LSNs had one salvage fingerprint |
| [OX1](OX1.md) | a client from before a repeated restore stopped every node |
| [OY3](OY3.md) | a replaced manager proved a stale replica complete |
| [TY2](TY2.md) | `cutover` accepted an outdated summary of a manager |

## Client libraries and commands

| Bug | What happened |
|---|---|
| [APP5](APP5.md) | a client hung while the file system of its `cluster.toml` did |
| [APP7](APP7.md) | a Python exit handler from before `import minitx` found its client closed |
| [CL1](CL1.md) | a call during process exit committed bytes that the application never wrote |
| [CL2](CL2.md) | `load` without `--overwrite` replaced a concurrent durable write |
| [CL3](CL3.md) | `write --ack early` lost an update without a notice |
| [CL4](CL4.md) | destroying a client during a blocked call hung or crashed |
| [CL5, OP15](CL5-OP15.md) | a failed output gave a false exit code after a commit |
| [CL6](CL6.md) | `load` failed if its pipe paused |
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
| [CL20](CL20.md) | three invalid arguments got other errors, and a polled client started threads (*open*) |
| [HOST10](HOST10.md) | `up` ignored an address that a host has through a local route |
| [KB16](KB16.md) | `bench` overwrites foreign data that looks like its own |
| [LATE5](LATE5.md) | a repeated `load` refused the file system of its own input |
| [LIB1](LIB1.md) | `load` refused the file system in its own input |
| [LIB4](LIB4.md) | the task queue example hung on memory that had been used |
| [OP19](OP19.md) | with `ip_nonlocal_bind`, `up` started other hosts' processes |
| [PLT6](PLT6.md) | the exporter never learned of added managers |
| [PLT7](PLT7.md) | an application built for 0.2.1 loaded the 0.3.0 library and read wrong attributes |
| [PLT8](PLT8.md) | the rollback alert missed a rollback that a failover followed |
| [PLT10](PLT10.md) | a slow name server made every process look stopped |
| [PROC1](PROC1.md) | `up` failed on the middle hosts of a sequential start |
| [TOOL1](TOOL1.md) | `load` overwrote files on an added node |
| [TOOL5](TOOL5.md) | `down` stopped another cluster on the same data root |
| [TOOL13](TOOL13.md) | `inspect` ignored a damaged membership file |
| [UNR2](UNR2.md) | Ctrl-C could leak a Python call |
| [CX2](CX2.md) | after a skipped indirect read, empty minitransactions had an unknown outcome |
| [CX3](CX3.md) | an older, unread membership made a client reject a valid item |
| [JY3](JY3.md) | a deposed manager confirmed its old membership |
| [CX4](CX4.md) | a client whose file listed a planned node ignored every membership |
| [LX5](LX5.md) | a timeout turned a valid item into an invalid argument |
| [CX5](CX5.md) | behind a slow callback, the next one got "committed" for an update that was long undone |
| [JY1](JY1.md) | withheld early results filled the table of unknown outcomes |
| [JY2](JY2.md) | a withheld result that was durable waited for another node's disk |
| [CX6](CX6.md) | many pending `get_outcome` calls stopped a client |
| [LX6](LX6.md) | early calls that nobody had awaited took quadratic time |
| [PD5](PD5.md) | without a leading manager, a partitioned node counted as available |
| [PD7](PD7.md) | nodes that committed were down while the leader reached no replica |
| [PD6](PD6.md) | a broken link between two followers was healthy |
| [REP5](REP5.md) | the failed disk of an idle manager was healthy |
| [PD2](PD2.md) | the exporter reported canceled nodes as down |
| [OZ1](OZ1.md) | a running exporter called a restored cluster down for ever |
| [PD11](PD11.md) | durable reads of several nodes were counted as early |
| [PD1](PD1.md) | no alert fired for a manager that could not store its state |
| [PD9](PD9.md) | the rollback alert was silent after an outage of over five minutes |
| [OX8](OX8.md) | one read-only disk kept `up` from starting the other replicas |
| [PB7](PB7.md) | `Rack-A` beside `rack-a` was another zone |
| [PD12](PD12.md) | the smallest `max_buffer_bytes` stopped an idle cluster |
| [PD14](PD14.md) | `add-nodes` gave new replicas the port of `proxy_port` |
| [BUF5](BUF5.md) | a request above `max_buffer_bytes` timed out without its cause |
| [LW5](BUF5.md) | a request just above `max_buffer_bytes` was refused, although it could pass |

## The file-system library

| Bug | What happened |
|---|---|
| [API1](API1.md) | of several concurrent `sync` calls, only one reported a rollback |
| [API6](API6.md) | a small write got `ENOSPC` while a larger request of the same client failed |
| [API10](API10.md) | the child of a fork hung in an inherited `FileSystem` |
| [API12](API12.md) | a write on a healthy node took blocks on an unavailable one |
| [APP1](APP1.md) | a write under a lock committed after the unlock, over the next holder's synced write |
| [APP4](APP4.md) | `FileSystem::wait` from two threads crashed a client without a background thread |
| [APP6](APP6.md) | 30,000 concurrent opens of one inode overflowed the stack |
| [APP10](APP10.md) | a failed `find_conflicting_lock` blocked the inode's lock calls |
| [APP11](APP11.md) | an idle client gave `ESTALE` for a live file on an added node |
| [CL7](CL7.md) | the documented pkg-config build miscompiled file-system coroutines |
| [KB20](KB20.md) | a directory gave `ENOSPC` while `df` showed 90% free |
| [KB23](KB23.md) | a dead client's locks stayed while any node was down (*open*) |
| [LAST2](LAST2.md) | a delayed update changed no time of its directory |
| [LEASE13](LEASE13.md) | a truncation above 32 MiB stopped midway, and its error said that it had committed |
| [MNT19](MNT19.md) | the shared locks of several dead mounts expired one after another |
| [MNT20](MNT20.md) | `fs check` accepted data beyond a file's size |
| [SPILL1](SPILL1.md) | a full node's inodes and blocks can go to a stopped node |
| [TOOL2](TOOL2.md) | the first mount after an upgrade from 0.2.1 overwrote other data on an added node |
| [USER4](USER4.md) | after a write from a clock that was ahead, later writes changed no time |
| [FX1](FX1.md) | a rollback during `remove_pool` left a removed pool that still allocated |
| [FX2](FX2.md) | a second rollback freed a removed file that was still open |
| [FX3](FX3.md) | a format succeeded although a rollback had undone a part of its erasure |
| [FX4](FX4.md) | a paused reader of an open external file got another file's bytes |
| [TREE1](TREE1.md) | an update of an external file could recurse until the stack overflowed |
| [FX5](FX5.md) | the locals of a failed coroutine were destroyed after its caller had continued |
| [FX6](FX6.md) | a truncation reported "did not commit" after it had removed 32 MiB |
| [FX7](FX7.md) | an existing inode on an unknown node gave `ESTALE` in an outage |
| [FX8](FX8.md) | `create` succeeded in a removed pool |
| [FX9](FX9.md) | `set_xattr` gave `ENOSPC` with 1,300 free cells |
| [FX10](FX10.md) | `fs usage` reported a stopped node as available |
| [FX11](FX11.md) | queued opens each took a full timeout, and blocked opens on serving nodes |
| [FX12](FX12.md) | a stale cache made operations wait for an unrelated node |
| [FX13](FX13.md) | a pool that was listed as closed still allocated |
| [FX14](FX14.md) | a failed `cancel_extent` was never repeated after an expiry |
| [FX15](FX15.md) | the destructor returned with most of its locks held |
| [FX16](FX16.md) | a dead client's removed files stayed for minutes |
| [FX17](FX17.md) | a write under a lock left a gap map |
| [FX18](FX18.md) | the change time decreased by seconds with one clock |
| [FY3](FY3.md) | a running writer's allocation counted as abandoned after a power loss |
| [FY4](FY4.md) | a repeated publication got `EAGAIN` for its own commit |
| [FY5](FY5.md) | `truncate` failed with `ETXTBSY` after it had removed a part of the file |
| [FY11](FY11.md) | a rename committed after the write before it was rolled back |
| [FY12](FY12.md) | a closed program gave `ETXTBSY` while an unrelated node was down |
| [OX6](OX6.md) | the file system adopted bytes that `load` had just written |
| [OY9](OY9.md) | the upgrade of a file system of 0.2.1 dropped a group with files |
| [PB4](PB4.md) | the example for external pools overwrote other files |
| [PB6](PB6.md) | `fs check --json` aborted on a name that is not UTF-8 |
| [POOL1](POOL1.md) | after a restore or salvage, an external file could point to reused blocks |
| [POOL2](POOL2.md) | `free-abandoned` does not fence a paused writer (*open*) |

## The mount

| Bug | What happened |
|---|---|
| [API2](API2.md) | a `read` into a shared mapping lost pages |
| [API3](API3.md) | a refused `flock` waiter released the lock that another waiter had just got |
| [API4, API5, API8](API4-API5-API8.md) | asynchronous writes were reordered or lost, and a mapping undid a write of its own mount |
| [API7](API7.md) | one lock call with an unknown outcome made a whole mount give `EIO` |
| [API9](API9.md) | a writeback replaced a modification time that was set after the store |
| [API11](API11.md) | after an `rmdir` that raced with a rename, a live directory listed as empty |
| [APP2](APP2.md) | a lock call that gave `EIO` kept the lock |
| [APP3](APP3.md) | with one node down, a lock call made a whole mount fail on the other nodes |
| [APP8](APP8.md) | after 64 closes of files on a down node, every removal and rename of the mount blocked |
| [APP9](APP9.md) | under a debugger, an append gave `EINTR` and committed |
| [CALL1](CALL1.md) | two mounts renamed one file to the same name, and both calls succeeded |
| [CALL2](CALL2.md) | `futimens` and `fchmod` used the owner from before another mount's `chown` (*open* for `O_PATH`) |
| [CALL3](CALL3.md) | two processes on one mount locked a directory that another mount had moved |
| [CALL4](CALL4.md) | `open(O_CREAT)` gives `ESTALE` while another mount recreates a symbolic link of that name (*open*) |
| [CHK1](CHK1.md) | `fsync` succeeded while a writeback was still only in the mount's memory |
| [DATA1](DATA1.md) | a `rename` over a directory gave `ENOENT` in a race |
| [END1](END1.md) | a writeback that had timed out overwrote a later synced write |
| [END2](END2.md) | an unlock through a read-only descriptor reported no failed writeback |
| [END3](END3.md) | one writeback that had timed out blocked every unlock of its mount |
| [EOF1](EOF1.md) | a `splice` beside appends reported a false end of file |
| [FS1](FS1.md) | a store through a mapping was lost if the stale page already had its value |
| [FS2, FS3](FS2-FS3.md) | a lock holder with a mapping got a wrong size after another mount's truncation |
| [FS4](FS4.md) | an unlock that had timed out released a later lock |
| [FS6](FS6.md) | a detached mount of `.` still unmounted its successor |
| [FS7](FS7.md) | the end of a split `writev` was appended twice if a buffer changed during the call |
| [FS9](FS9.md) | a large writable mapping lost all its cached pages again and again |
| [HELD1](HELD1.md) | an `unlink` that raced another mount's `rename` never freed the file |
| [KB2, MNT13](KB2-MNT13.md) | `RWF_APPEND` overwrote another mount's append, and `RWF_NOAPPEND` appended (*open*) |
| [KB5, MNT11, MNT8](KB5-MNT11-MNT8.md) | an open file kept its old size for good, and one unavailable node stopped all refreshes |
| [KB14](KB14.md) | a mapped page was written back whole, over another mount's synced bytes |
| [KB15, W33, W34](KB15-W33-W34.md) | state that one kernel or one client cannot share (*open*) |
| [KILL1](KILL1.md) | a user's `ftruncate` or `fallocate` undid another mount's `chmod` |
| [KILL2](KILL2.md) | a killed process's rename replaced a later, synced write of the same mount |
| [KILL3](KILL3.md) | a killed process waits for one timeout per changed page or file |
| [KILL4](KILL4.md) | the renewal of a directory's time replaced another mount's later `utime` |
| [KILL5](KILL5.md) | a `close` gave `EIO` while writebacks from before its lock made progress |
| [KILL6](KILL6.md) | the owner's `fallocate` undid another mount's `chmod` |
| [LAST1](LAST1.md) | killing one process ended another's writebacks, which then overwrote later writes |
| [LAST3](LAST3.md) | an unprivileged `fallocate` kept a set-user-id bit that another mount had set |
| [LAST4](LAST4.md) | a killed process's update replaced a later one of the same mount |
| [LEASE1](LEASE1.md) | a synced store was lost after another mount's `mmap`, `close`, store and `munmap` |
| [LEASE2](LEASE2.md) | with `--page-cache`, a write did not wait for a mount that was writing too |
| [LEASE3, LEASE4](LEASE3-LEASE4.md) | a reader's lease blocked writes for the length of an outage |
| [LEASE5, LEASE6](LEASE5-LEASE6.md) | a mount's locks kept it from refreshing its pages |
| [LEASE7](LEASE7.md) | after another mount's truncation, `sendfile` returned zeros beyond the size |
| [LEASE8](LEASE8.md) | `readv` into a mapping gave `EIO` if two of its buffers overlapped |
| [LEASE9](LEASE9.md) | on one mount, a nonblocking `flock` failed after the holder's `close` had returned |
| [LEASE10](LEASE10.md) | a mount's `sendfile` missed its own append, if that had raced another mount's |
| [LEASE11](LEASE11.md) | with `--page-cache`, a mount's own append read as zeros in its mapping |
| [LEASE12](LEASE12.md) | `stat` and `open` of a file with many dirty pages gave `EIO` after another mount's write |
| [LEASE14](LEASE14.md) | an expired mount got no new lease while an unrelated node was down |
| [LEASE15](LEASE15.md) | a mount that stopped with thousands of open files made writers wait for its expiry |
| [LIM2](LIM2.md) | after a writeback error, the POSIX lock of a dead process stayed |
| [MAP1](MAP1.md) | `touch` still undid an extension if the mount could not call `chown` on the file |
| [MAP2](MAP2.md) | in an outage, `msync` took one `--timeout` per 12 scattered pages |
| [MAP3](MAP3.md) | a call that waited for another node cost its mount the lease of an available file |
| [MAP4](MAP4.md) | `umount` failed just after the last close |
| [MNT1, MNT2, MNT17](MNT1-MNT2-MNT17.md) | the kernel kept an old size of a file that another mount had changed |
| [MNT3](MNT3.md) | a permission that one mount had revoked was not enforced on another |
| [MNT4](MNT4.md) | two mounts held one exclusive lock |
| [MNT5](MNT5.md) | a `writev` append of 3,000 bytes was interleaved with those of another mount (*open*) |
| [MNT6, PUB5, LIM3](MNT6-PUB5-LIM3.md) | `fsync` succeeded although a rollback had undone the update |
| [MNT7](MNT7.md) | a removed file kept its space |
| [MNT9](MNT9.md) | an update failed 30 s after `--timeout` |
| [MNT10](MNT10.md) | `open(O_CREAT)` gave `ESTALE` when it raced with another user |
| [MNT12](MNT12.md) | an unprivileged write kept a set-user-id bit |
| [MNT14](MNT14.md) | a lookup that waited for a node blocked its whole directory (*open*) |
| [MNT15](MNT15.md) | a mount died with SIGFPE after `fs format --overwrite` |
| [MNT16](MNT16.md) | `rename` ignored the sticky bit in a race |
| [MNT21](MNT21.md) | with `--page-cache`, reads showed the bytes of a write that had failed |
| [NEXT2](NEXT2.md) | a caller with `CAP_FOWNER` outside the mount's PID namespace cannot set times |
| [OPEN2](OPEN2.md) | a writeback that has timed out overwrites another mount's later write |
| [OPEN4](OPEN4.md) | a killed process's rename can still undo later calls by path |
| [PAGE1, PAGE4](PAGE1-PAGE4.md) | with `--page-cache`, a write up to a page boundary waited for its own page |
| [PAGE2](PAGE2.md) | a mount lost its lease during its own slow `ftruncate` |
| [PAGE3](PAGE3.md) | a waiter on a dead mount gave others a false `EDEADLK` |
| [PAGE5](PAGE5.md) | after a write raced another mount's truncation, `sendfile` returned zeros beyond the end |
| [PAGE6](PAGE6.md) | a periodic signal hid a deadlock across mounts |
| [PUB3](PUB3.md) | a detached mount unmounted its successor |
| [PUB6](PUB6.md) | a caller outside the mount's PID namespace could not be killed |
| [PUB7](PUB7.md) | the mount aborted when it could not start a thread |
| [TOOL8](TOOL8.md) | `df` failed until an added node had started |
| [USER1](USER1.md) | `touch` undid another mount's extension of a file, and stores through a mapping were lost |
| [USER2](USER2.md) | the writebacks of one file blocked those of all others, and their closes |
| [USER3](USER3.md) | an unlock or `close` succeeded although a store through a mapping was lost |
| [USER5](USER5.md) | a core file in a mount got the buffer of an unrelated `write` |
| [USER6](USER6.md) | without `CAP_SYS_RESOURCE`, a mount split the `writev` calls of other users |
| [USER7](USER7.md) | `getcwd` gave `ENOENT` after an outage of the directory's node |
| [USER8](USER8.md) | a daemon's offset was wrong after an append that followed another mount's truncation |
| [WAIT1](WAIT1.md) | a write gave `EIO` after its node had returned |
| [LY2](LY2.md) | after `fsync` had reported a split append, each new descriptor's write of those bytes gave `EIO` |
| [MX1](MX1.md) | an outage during a large append duplicated 1 MiB, and no call reported an error |
| [MX2](MX2.md) | a handled signal in an outage gave wrong answers, such as `EINTR` for a create that had succeeded |
| [MX9](MX9.md) | an interrupted unlock gave `EINTR`, and took effect later |
| [PB1](PB1.md) | after a restart of the mount, an old file handle opened another file |
| [OUT2](OUT2.md) | with `--allow-other`, any user cleared the set-id bits of root's file |
| [OUT5](OUT5.md) | the mount took user 0 for all capabilities |
| [MX3](MX3.md) | readahead on a write-only descriptor deadlocked the whole mount |
| [PB2](PB2.md) | under an on-access scanner, an append deadlocked until `--timeout` |
| [MX5](MX5.md) | after another mount's rename of a directory, `mkdir` of the new name gave `ESTALE` |
| [MX7](MX7.md) | after another mount's rename of a working directory, `getcwd` gave `ENOENT` |
| [FZ1](FZ1.md) | two mounts both succeeded with the same rename of a directory |
| [FZ2](FZ2.md) | after a racing `rmdir`, a directory with files listed as empty |
| [FZ3](FZ3.md) | `..` gave a lasting `ESTALE` if the new parent had the old parent's inode number |
| [FZ4](FZ4.md) | `seekdir` returned the entry before its position again |
| [MZ1](MZ1.md) | the fix of FZ2 gave `ESTALE` to callers outside the mount's PID namespace |
| [MX10](MX10.md) | with `--cache-timeout`, `open` gave `ENOTDIR` below a directory that had replaced a file |
| [MX6](MX6.md) | an ordinary user could write nothing to the file system that this user had created |
| [MX8](MX8.md) | on a sole mount, the `ftruncate` after a failed `fallocate` gave `EINTR` |
| [MX11](MX11.md) | a sole unprivileged mount gave lasting `ESTALE` after its own truncation |
| [MX13](MX13.md) | an unprivileged mount stalled for 2 s at a directory with a new mode and name |
| [MX4](MX4.md) | renames that waited for a node blocked all other renames between directories, for one timeout each |
| [MX12](MX12.md) | a timed-out write keeps another process's lock on a healthy node (*open*) |
| [PB5](PB5.md) | a write through another mount or a hard link broke no lease (*open* for some write leases) |
| [FY8](FY8.md) | a lock relative to `SEEK_END`, `copy_file_range` and `FIONREAD` missed another mount's append |
| [FZ5](FZ5.md) | a mount that was cut off only from the node of its record opened files without protection |
| [FZ6](FZ6.md) | after `fallocate`, `RWF_APPEND` overwrote another mount's bytes |
| [FZ9](FZ9.md) | an outage longer than `--timeout` made SQLite skip a hot journal |
| [MZ9, MZ10](MZ9-MZ10.md) | a write undid the size of a racing truncation (*open* for two truncations), and a lease delayed its mount's stop |
| [MZ11](MZ11.md) | an expired mount gives old bytes through mappings and `sendfile` (*open*) |
| [KW1, KW2, KW6](KW1-KW2-KW6.md) | after a failed `stat`, SQLite skipped a journal in a second thread, or removed it |
| [MW4](MW4.md) | SQLite tore a transaction whose journals are on two mounts (*open* for hidden callers and dead mounts) |
| [MV1, MV2, MV8](MV1-MV2.md) | the search for SQLite's journals stalled the mount, and missed two cases |
| [WX1](WX1.md) | beside clients, `fs check` called a damaged file system consistent |
| [FV5](FV5.md) | after a publication, `sendfile` on a mount copied the external file as an empty one |
| [FV6](FV6.md) | a client's own pending writes blocked its heartbeats |
| [FV7, MV4](FV7-MV4.md) | behind a waiting page fill, a mount gives old bytes (*open*) |
| [MV3, MV5 to MV7](MV3-MV5-MV6-MV7.md) | three regressions and a remainder of the fixes of MZ11, WX1 and FV5 |
| [ZV1 to ZV3](ZV1-ZV2-ZV3.md) | two regressions and a remainder of the fixes of MV3 and FV6 (*open*) |
| [FW1](FW1.md) | `mkdir` of a moved directory's name gave `ESTALE` beside other updates (*open* for a directory in use) |
| [FV1](FV1.md) | a running mount lost a removed open file after an outage |
| [FV2](FV2.md) | `sendfile` through a hard link that was just opened missed a write |
| [FV3](FV3.md) | a write did not await a mount that replaced its client record |
| [FV4](FV4.md) | a lock wait that had ended in an outage caused a false `EDEADLK` |
| [FW2](FW2.md) | `setxattr` after another mount's `chmod` stalled, and the open file could not be reopened |
| [FW3](FW3.md) | a close of an external file succeeded while an expiry was freeing that file |
| [FW4](FW4.md) | full disks made live clients lose their locks |
| [DEEP1](DEEP1.md) | an open directory gave `ESTALE` after a move to a path of more than 4,096 bytes |
| [FY1](FY1.md) | beside a truncation on the same mount, a copy had the old length and only zeros |
| [FY2](FY2.md) | a failed asynchronous write undid another mount's `fallocate` |
| [FY6](FY6.md) | beside another mount's truncations, `sendfile` copied zeros that the file never had |
| [FY9](FY9.md) | a continued listing returned names whose removal had returned |
| [FY10](FY10.md) | after a pause of its mount, a cached mapping mixed two versions of its file |
| [MY1](MY1.md) | a second writer of equal bytes took the error of a split append |
| [MY2](MY2.md) | `stat` gave `EIO` while a truncated log grew under a reader |
| [MY3](MY3.md) | an ordinary user's mount never freed a removed file that a helper had reached |
| [MY4](MY4.md) | appends and renames in the root directory of an ordinary user's mount took 2 s each |
| [MY5](MY5.md) | a call gave `EIO` early, because its thread's previous call had waited for a lock |

## Hosts and security

| Bug | What happened |
|---|---|
| [FORCE4](FORCE4.md) | a loopback cluster of user 65534 in a user namespace refuses itself (*open*) |
| [HOST2, HOST8](HOST2-HOST8.md) | `commands.lock` made `up` and `down` fail |
| [HOST3](HOST3.md) | root's backup could give its data to another user |
| [HOST4](HOST4.md) | root could not reach a loopback cluster that it had initialized for the service user |
| [HOST5](HOST5.md) | root read a secret through the service user's link |
| [HOST6](HOST6.md) | another user's sockets stalled the search for the proxy |
| [HOST7](HOST7.md) | servers in a user namespace admitted every unmapped user |
| [HOST9](HOST9.md) | root without `CAP_CHOWN` could not start a cluster in another user's directory |
| [HOST11](HOST11.md) | root's `bench fs --journal` and `fs mount` followed another user's links |
| [HOST12](HOST12.md) | the owner of `cluster.toml` chose where root's commands write |
| [HOST13](HOST13.md) | a descriptor from before the upgrade still blocks a replica (*open*) |
| [HOST14](HOST14.md) | 512 slow requests blocked the exporter |
| [HOST15](HOST15.md) | a long `Range` header crashed the exporter |
| [HOST16](HOST16.md) | with `--log-file /dev/stderr`, a closed pipe still killed a primary |
| [KB10](KB10.md) | any local user could use a default loopback cluster, or pose as its stopped servers |
| [KB12, PX10](KB12-PX10.md) | another local user could keep the proxy or a replica from starting |
| [LOCK4](LOCK4.md) | root took a `cluster.toml` that was removed during its read for its own |
| [PLT3](PLT3.md) | root's commands followed links of the service user |
| [PLT5](PLT5.md) | root's `add-nodes` and `restore` left files that the service user could not open |
| [PLT12](PLT12.md) | an edit of `cluster.toml` dropped its access control list |
| [PUB1, PUB2](PUB1-PUB2.md) | a full log pipe stopped a node, and a closed one killed its primary |
| [PX6](PX6.md) | one unauthenticated request made the exporter allocate 1 GiB |
| [TOOL11](TOOL11.md) | `postinst` reset permissions, and failed if the group existed |
| [UNIT1](UNIT1.md) | `systemctl stop minitx.target` returned while the servers still ran |
| [OUT1](OUT1.md) | a follower of root linked any file that its proxy offered |
| [REV10](REV10.md) | a proxy that could start no thread aborted |
| [ENLARGE1](ENLARGE1.md) | `enlarge` was refused after a replica's descriptor limit was lowered |
| [PD10](PD10.md) | root's `down` signaled any process whose lock file the service user's `cluster.toml` named |
| [PD3](PD3.md) | root's `up` and `down` created files wherever the service user's `cluster.toml` pointed |
| [PD4](PD4.md) | root's `fs check` created its temporary files through another user's link |
| [PD8](PD8.md) | any local user could block each edit of `cluster.toml` |

## Tests and the simulator

| Bug | What happened |
|---|---|
| [AUDIT1 to AUDIT7](AUDIT1-7.md) | three replaced tests were weaker than their originals |
| [EARLY1](EARLY1.md) | a test assumed an early result that the node may withhold |
| [KB3, KB28](KB3-KB28.md) | a crash that stays unexplained, and failed operations under saturation |
| [KB6](KB6.md) | a signal test ended its pytest worker |
| [LIM1](LIM1.md) | `bench` reported a timeout as a wrong answer |
| [SIM4](SIM4.md) | the simulator demanded an outcome from a client that it had cut off beyond `client_expiry` |
| [TEST1](TEST1.md) | two concurrent tests chose the same ports |
| [TEST2](TEST2.md) | `status` was healthy before the first manager knew of the added ones |
| [TEST3](TEST3.md) | five tests failed when a process or a sync was delayed |
| [SEED1](SEED1.md) | tests of `replica_test` failed with other seeds |
| [SWEEP1](SWEEP1.md) | a test of the sweeper raced with the sweeper |
