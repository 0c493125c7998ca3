// Finds and releases what no running client uses.
//
// One client at a time is the sweeper. Every few seconds it reads the first kWatchedGroupCount
// groups of all nodes, to find dead clients. Whoever expires a client then reads all groups for its
// references. The sweeper also reads all groups in a cycle at a bounded rate, which finds the rest.
// Each step is safe for any number of clients, so a wrong takeover only repeats work.
#pragma once

#include "fs/volume.h"

namespace minitx::fs {

// Returns whether any client may release `reference`. The answer true is final.
Task<bool> is_abandoned(Volume& volume, Reference reference,
                        std::optional<Deadline> deadline = std::nullopt);

// Lets this client become the sweeper whenever no other one is.
Task<> start_sweeper(Volume& volume);
// Replaces this client's holds of earlier epochs and sweeps all groups, in the background and until
// it succeeds.
void request_repair(Volume& volume);
// Releases the abandoned references of all nodes in parallel, in the background and until it
// succeeds.
void request_expiry_sweep(Volume& volume);
// Releases the execution or write holds of dead clients on `id` in the background. It needs
// no sweeper.
void start_execution_sweep(Volume& volume, InodeId id);
// See FileSystem::reclaim_abandoned.
Task<> sweep_and_expire(Volume& volume);
// Expires `client` if it sends no heartbeat within its timeout. Returns whether it has ended or
// expired.
Task<bool> wait_for_heartbeat_or_end(Volume& volume, ClientId client);
using StateRecordVisitor = std::function<void(Address address, ByteView record)>;
// Shows `visit` each state record that exists throughout the call.
Task<> visit_state_records(Volume& volume, const StateRecordVisitor& visit);
// Like visit_state_records, for one node and without node 0. It can also show foreign bytes of the
// groups that the file system does not own.
Task<> visit_node_state_records(Volume& volume, NodeId node_id, const StateRecordVisitor& visit);
// Releases this client's locks, holds and record. Gives up after about 2 s, and leaves the rest to
// the sweeper. Precondition: no operation is in flight.
Task<> shut_down_client(Volume& volume);

}  // namespace minitx::fs
