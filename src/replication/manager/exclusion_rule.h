// When the managers store an Exclusion, and when an election may rely on it.
#pragma once

#include <optional>

#include "control/control_messages.h"
#include "manager/state_keeper.h"

namespace minitx {

// Stores report.exclusion if it is the latest of the node's current primary. The end of an
// exclusion also appends an inclusion marker to the failure log, which makes every server and
// client a witness of it. `is_known`: both other replicas have reported that they know it.
void store_exclusion(NodeId node_id, const Report& report, bool is_ballot_confirmed, bool is_known,
                     StateKeeper& keeper);

// Returns the node whose exclusion has ended, if `entry` is an inclusion marker.
std::optional<NodeId> parse_inclusion_marker(const FailureEntry& entry);

// For managers that may have forgotten the end of the node's exclusion. A serving primary reports
// a current exclusion again.
void discard_exclusion(NodeId node_id, StateKeeper& keeper);
// Discards all of them if a witness has failure entries that the managers lack.
void discard_exclusions_if_behind(const FailureLogSummary& witness_log, StateKeeper& keeper);

// Returns the index of the excluded replica, unless the managers have read the exclusion from a
// disk. Its revert could hide the end of the exclusion.
std::optional<size_t> find_excluded_index(NodeId node_id, const StateKeeper& keeper);

}  // namespace minitx
