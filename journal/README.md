# Journal

Each entry records a design decision: the problem, the options with their measurements, and what failed.
Its figures date from the decision; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Subject |
|---|---|---|
| Transactions | [in-doubt-resolution](in-doubt-resolution.md) | Participants, not the manager, resolve an abandoned attempt. |
| | [dead-coordinators](dead-coordinators.md) | How soon they do so, and how long a waiter stalls. |
| | [held-votes](held-votes.md) | A durable vote waits for its sync unless it blocks a waiter. |
| | [hot-ranges](hot-ranges.md) | Lock queues and the first reservations, compared with backoff. |
| | [reservations](reservations.md) | One order for the reservations of all nodes, and their queue under overload. |
| | [blind-writes](blind-writes.md) | Needless dependency waits, and why writes are not ordered by timestamps. |
| | [durable-failed-compares](durable-failed-compares.md) | A durable session waits for the bytes of a failed compare, and what that costs a hot loop. |
| | [overload](overload.md) | A backlog at the node, and a window at the client. |
| | [scheduler](scheduler.md) | Classes, fairness and deadlines in place of that backlog, and what heavy clients cost. |
| | [large-reply-stalls](large-reply-stalls.md) | Why large reads deposed a primary on an idle virtual machine. |
| | [backpressure](backpressure.md) | Large requests and replies wait for their connection. |
| | [exhausted-bitmaps](exhausted-bitmaps.md) | Allocations that find too few bits wait and fail as a batch. |
| | [request-path](request-path.md) | The instructions that a primary spends on a request. |
| Rollback | [dependency-granularity](dependency-granularity.md) | Dependencies per range with an age limit, compared with dependencies per node. |
| | [rollback-depth](rollback-depth.md) | How many updates a crash undoes in the real code. |
| | [proven-watermarks](proven-watermarks.md) | Why every omitted point carries a proof, and what that costs. |
| | [early-backlog-limit](early-backlog-limit.md) | How many unpersisted bytes an early result may cover. |
| | [background-write-window](background-write-window.md) | How much a background writer may leave unsynced. |
| Replication | [failure-detection](failure-detection.md) | Followers time the last proof that the primary hears them, and the proxies monitor hosts and processes. |
| | [peer-connections](peer-connections.md) | Pacing the handshakes between nodes, and the round trips of a failover. |
| | [read-leases](read-leases.md) | Majority confirmation of each read, compared with leases, and what else a stopped clock affects. |
| | [client-confirmed-reads](client-confirmed-reads.md) | Reads in one round trip, for which the client asks a follower for its ballot. |
| | [proxy-confirmed-reads](proxy-confirmed-reads.md) | The proxies confirm the ballot instead, without waking a follower. |
| | [graceful-stop](graceful-stop.md) | A replica keeps its role until the manager lets it exit. |
| | [follower-acknowledgments](follower-acknowledgments.md) | One answer per batch where possible. |
| | [host-journal](host-journal.md) | One sync for all followers of a host. |
| | [catch-up-and-quorums](catch-up-and-quorums.md) | Which replicas count toward a quorum. |
| | [old-disks](old-disks.md) | Which processes can expose a node on old disks, and when to ask them. |
| | [restart-rule](restart-rule.md) | Watermarks, the restart rule and `resume`, in place of forced recovery. |
| | [client-witnesses](client-witnesses.md) | Clients give their proofs before a restart. |
| | [log-digests](log-digests.md) | A running digest of the log exposes reverted memory. |
| | [skipped-ballots](skipped-ballots.md) | Histories that diverge without a common ballot. |
| | [excluded-replicas](excluded-replicas.md) | Restarting without an absent replica. |
| | [membership-without-overrides](membership-without-overrides.md) | The replicas approve every change of the membership. |
| | [impossibility-arguments](impossibility-arguments.md) | Attempts to refute six arguments that a bug cannot be fixed. |
| | [manager-restart](manager-restart.md) | How long a starting manager waits, and how a manager moves. |
| | [lost-manager-state](lost-manager-state.md) | The failure log and the membership merge, so managers recover them in any order. |
| | [manager-consensus](manager-consensus.md) | The managers' own replication, compared with libraft. |
| | [client-membership](client-membership.md) | How a client follows membership changes without its manager. |
| Storage | [log-format](log-format.md) | One checksum per batch, in prewritten segments. |
| | [checkpoint-format](checkpoint-format.md) | Copy-on-write extents of changed lines, loaded on demand. |
| | [storage-stalls](storage-stalls.md) | What blocked the event loop and the disk on a large node, and what a restart waited for. |
| | [checkpoint-interference](checkpoint-interference.md) | What a commit waits for during a checkpoint, and merging deltas instead of rewriting chunks. |
| | [storage-limits](storage-limits.md) | No free descriptor, a checkpoint that blocks updates, and the removal of segments. |
| | [followers-on-disk](followers-on-disk.md) | One, two or three copies in memory, and scrubbing. |
| | [disk-io](disk-io.md) | io_uring, compared with a worker thread, and when it blocks. |
| | [heap-fragmentation](heap-fragmentation.md) | Why the resident memory of a replica rose in the soak. |
| | [bulk-load](bulk-load.md) | The limits of `minitx load` and of catch-up. |
| | [large-items](large-items.md) | Reusing buffers and removing copies, within the memory bound. |
| | [commands-and-mount](commands-and-mount.md) | Updates of 200 nodes, backup, the mount's threads and process start. |
| | [backup-cut](backup-cut.md) | A marker in the failure log gives a consistent cut. |
| | [offline-salvage](offline-salvage.md) | The rules of `salvage`, and its time. |
| Runtime | [event-loop](event-loop.md) | System calls, timers and flush order. |
| | [one-machine-scale](one-machine-scale.md) | Overload of a hot node, pacing, and the roofline of 200 nodes on one machine. |
| | [compact-encoding](compact-encoding.md) | Varints and packed zeros in messages and log records, and their CPU cost. |
| | [proxy](proxy.md) | One connection per host and node, compared with one per client. |
| | [host-links](host-links.md) | Links between proxies, shared rings, and slots that follow the traffic. |
| | [tls](tls.md) | A server certificate and a token, with resumption. |
| | [client-threads](client-threads.md) | A blocked caller runs the event loop itself. |
| | [client-wake-ups](client-wake-ups.md) | Wake-ups of clients, clients per proxy thread, pacing constants and huge pages. |
| | [client-cost](client-cost.md) | The bytes and the CPU time of a file-system operation, and what is left. |
| File system | [filesystem-directory-index](filesystem-directory-index.md) | A hash index that inserts in one exchange. |
| | [filesystem-placement](filesystem-placement.md) | New directories avoid a node that is down, and why paths have no replicated version. |
| | [filesystem-free-space](filesystem-free-space.md) | Guessing free inodes, cells and blocks. |
| | [filesystem-lookups](filesystem-lookups.md) | Lookups in one exchange. |
| | [online-check](online-check.md) | Checking the file system while clients run. |
| | [mount-coherence](mount-coherence.md) | Page cache, removal races, `fsync` after a rollback and interrupts in the mount, and their cost. |
| | [mount-without-dirty-pages](mount-without-dirty-pages.md) | Why shared mappings fail, and how the kernel's sizes, pages and permissions are corrected. |
| | [mount-kernel-limits](mount-kernel-limits.md) | Which of the mount's known issues FUSE forces. |
| | [mount-change-notices](mount-change-notices.md) | Why an update waits for the other mounts of its file, and what that costs. |
| | [mount-directory-moves](mount-directory-moves.md) | Directories that another mount moves or replaces. |
| | [mount-late-updates](mount-late-updates.md) | An update that arrives after its call has failed. |
| | [filesystem-external-pools](filesystem-external-pools.md) | File contents on the customer's own disks. |
| | [filesystem-extended-attributes](filesystem-extended-attributes.md) | Extended attributes without a migration. |
| | [filesystem-gap-maps](filesystem-gap-maps.md) | Telling unwritten bytes from written zeros. |
| | [filesystem-update-counts](filesystem-update-counts.md) | Every update changes the reported times. |
| | [filesystem-write-denial](filesystem-write-denial.md) | `ETXTBSY` across clients. |
| | [filesystem-cancellation](filesystem-cancellation.md) | Cancelling an update. |
| | [filesystem-client-records](filesystem-client-records.md) | Open files, locks, fencing and the release of what dead clients held. |
| | [cold-start](cold-start.md) | Lookups that lock no busy directory, and thousands of clients that start at once. |
| | [filesystem-coroutines](filesystem-coroutines.md) | Operations as coroutines, and a g++ 12 miscompilation. |
| Operations | [process-management](process-management.md) | Process locks, port selection and explicit formatting. |
| | [metrics-exporter](metrics-exporter.md) | One exporter, not an HTTP server in each replica. |
| | [overwrite-protection](overwrite-protection.md) | How commands tell other data from their own, on sparse nodes too. |
| Testing | [promise-check-findings](promise-check-findings.md) | The black-box check: its design, and what it detects. |
| | [simulator-findings](simulator-findings.md) | The defects that seeds found, and how sensitive the checkers are. |
| | [fault-review](fault-review.md) | Further variants of the faults of 0.2.1, and the defects that they found. |
| | [recovery-verification](recovery-verification.md) | What the model, the simulator and the promise check found in the new recovery. |
| | [mount-test](mount-test.md) | An independent test of the rebuilt mount. |
| | [fuzzing-findings](fuzzing-findings.md) | Fuzzing by editing valid data, and the defects found. |
| | [review-of-fault-tests](review-of-fault-tests.md) | Which changed or weakened tests were restored, and the scenarios with proxies. |
| Measurement | [peer-benchmarks](peer-benchmarks.md) | Comparing with Valkey, etcd and ZooKeeper under equal load. |
| | [floor-probe](floor-probe.md) | What the floor of a dense cluster does, and what it leaves out. |
| | [populated-benchmark](populated-benchmark.md) | Exact checks for updates on any file of a full file system, and what cold clients cost. |
| | [commit-path](commit-path.md) | The CPU cost of a commit, its floor, and the ratios to the peers. |
| | [earlier-figures](earlier-figures.md) | The manual's figures and run logs of 0.1.0 to 0.2.1. |
| | [baseline](baseline.md) | The figures of the tag `baseline`. |
| | [many-machines](many-machines.md) | What runs on 200 machines exposed. |
| | [dense-cluster](dense-cluster.md) | The main job on many machines. |
| | [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.4.0 cost together. |
| | [code-structure](code-structure.md) | Lines, timers, duration constants and flags of the protocol code. |
| Bugs | [bugs](bugs/README.md) | One file for each bug since 0.3.0. |
| | [leads](leads.md) | Suspected bugs, and whether they were reproduced. |
| | [review-of-the-manual](review-of-the-manual.md) | Where the manual of 0.5.0 contradicted itself, and the result for each place. |
| | [unreleased-work](unreleased-work.md) | What was taken from a commit that did not land, and what remains unfinished. |
