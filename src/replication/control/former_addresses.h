// Membership::replacements: the addresses of replaced replicas and managers, which are never used
// again. A process that still runs at one would count as the new member, with an old state.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "minitx/status.h"
#include "protocol/handshake.h"

namespace minitx {

// The Replacement with this node id has the former addresses of all managers.
inline constexpr NodeId kManagerNodeId = ~NodeId{0};
// Likewise for the replicas of all canceled nodes.
inline constexpr NodeId kCanceledNodeId = kManagerNodeId - 1;

// Returns a Replacement without addresses if the replica has never moved.
Replacement get_replacement(const Membership& membership, NodeId node_id, uint32_t replica_index);
// Adds the former addresses and the version of `replacement`. Does not change membership.version.
void merge_replacement(const Replacement& replacement, Membership& membership);
// Gives the replica a new configuration, as a change of the next membership version.
void move_replica(NodeId node_id, uint32_t replica_index, ReplicaConfig destination,
                  Membership& membership);

// Gives the replica the configuration and the former addresses that it has in `source`.
void restore_replica(NodeId node_id, uint32_t replica_index, const Membership& source,
                     Membership& membership);
// Returns the index of the node's replica that has had `address` before a move.
std::optional<uint32_t> find_former_replica(const Membership& membership, NodeId node_id,
                                            const std::string& address);

// Returns `address` itself if it has no port, like the name of a node in a backup.
std::string get_replica_host(const std::string& address);
// Returns whether a replica of `node`, or a former one of `node_id`, is on one of `hosts`.
bool has_used_hosts(NodeId node_id, const NodeConfig& node, const Membership& membership,
                    std::span<const std::string> hosts);

std::span<const std::string> get_former_managers(const Membership& membership);
bool is_former_manager(const Membership& membership, const std::string& address);

// Removes the planned nodes. Their addresses become former ones, which distinguishes them in an
// outdated cluster.toml from nodes that have joined and that a reverted manager lacks.
void cancel_plan(Membership& membership);
// Returns whether `address` was that of a replica of a canceled node.
bool is_canceled_address(const Membership& membership, const std::string& address);
// Returns the number of `file_nodes` that precede the first canceled one.
size_t count_uncanceled_nodes(std::span<const NodeConfig> file_nodes, const Membership& membership);

// Fails if a present, planned or former replica or manager has `address`.
Status check_unused_address(const std::string& address, const Membership& membership);

}  // namespace minitx
