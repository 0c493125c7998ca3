// The parts of `minitx replace` that move replicas.
#pragma once

#include "cli/membership_editor.h"
#include "cli/move_planner.h"

namespace minitx::cli {

// Replaces `replicas` with empty ones. If the leader would refuse one, this moves none.
Status replace_replicas(MembershipEditor& editor, MovePlanner& planner,
                        std::vector<ClusterProcess> replicas, const std::string& data_directory);

Status check_not_proxy_port(const ClusterConfig& config, const std::string& address);

// Moves a node's only replica to `data_directory` on this machine, which must be released. That
// needs no manager.
Status move_sole_replica(MembershipEditor& editor, MovePlanner& planner, ClusterProcess replica,
                         const std::string& data_directory);

}  // namespace minitx::cli
