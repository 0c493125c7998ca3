// Client records: registration, heartbeats, expiry and fencing.
//
// Timers decide only when a client expires, never whether an operation is correct. The expiry frees
// the client's record and changes the fence of every node that the record names, in one
// minitransaction. While a client has locks, each of its minitransactions compares the fence of one
// of its participants with a value that it read while its record existed. So none commits after
// another client could take its locks.
#pragma once

#include "fs/volume.h"

namespace minitx::fs {

// Returns this client's id. If it has none, creates its record on `node_id`. A rollback can undo
// that before the client's first lock, which has the effect of an expiry.
Task<ClientId> register_client(Volume& volume, NodeId node_id, Deadline deadline);
// If this client's heartbeat is overdue and the node of its record does not answer, gives its holds
// a new record on `node_id`, as after an expiry. Its locks keep their record.
Task<> replace_overdue_record(Volume& volume, NodeId node_id, Deadline deadline);
// Like register_client, but no rollback undoes the record.
Task<ClientId> register_client_durably(Volume& volume, NodeId node_id, Deadline deadline);
// Like register_client, for a lock on `node_id`. If the client has no lock and the node of its
// record is unavailable, its locks get a separate record on `node_id`, which expires independently.
Task<ClientId> register_lock_client(Volume& volume, NodeId node_id, Deadline deadline);
// Detects it if this client has expired.
Task<> send_heartbeat(Volume& volume);
// Frees this client's records. Precondition: no operation is in flight.
Task<> unregister_client(Volume& volume);

// Returns the value to compare with the fence of `node_id`. Fails with EIO while locks are lost.
Task<uint64_t> load_fence(Volume& volume, NodeId node_id, Deadline deadline);
// Changes the fences of the updates whose outcome is unknown, so that none can commit afterwards.
// Must precede each release of a lock of this client.
Task<> fence_unknown_updates(Volume& volume, std::optional<Deadline> deadline = std::nullopt);
Error make_lost_locks_error(const Volume& volume);

// Returns false if the client has ended or expired, which is final.
Task<bool> is_client_alive(Volume& volume, ClientId id,
                           std::optional<Deadline> deadline = std::nullopt);
// Returns the client's timeout, or std::nullopt if it has ended or expired.
Task<std::optional<Duration>> read_client_timeout(Volume& volume, ClientId id);
// Starts a task with the key `id.nonce` that ends once the client sends a heartbeat, or expires it.
void watch_client(Volume& volume, ClientId id);

}  // namespace minitx::fs
