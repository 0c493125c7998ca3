// The rules that decide from the replicas' reports when a stopping replica or manager may exit.
#pragma once

#include "control/administration_messages.h"

namespace minitx {

enum class StopAction : uint8_t {
  // The replica keeps its role, because an election or a catch-up will make it unnecessary.
  kWait,
  // The replica is the primary, and the replicas that stay can elect a successor.
  kHandOver,
  // The replicas that stay serve without it, or cannot serve however long it waits.
  kExit,
};

// A replica that stays counts once it has synced `stop_lsn`, which was persisted when the stop
// began. Precondition: node.replicas[replica_index].is_stopping.
StopAction choose_stop_action(const NodeStatus& node, size_t replica_index, Lsn stop_lsn);

// Returns a value that changes while a stopping replica of `node` waits for a catch-up that makes
// progress. Each change restarts the stop timeouts, so a catch-up may take any time.
uint64_t get_catch_up_position(const NodeStatus& node);

// Returns whether a replica of `node` is stopping, an election is about to give it a primary, or
// its primary may be a connected replica that has not answered the last poll.
bool needs_manager(const NodeStatus& node);

}  // namespace minitx
