// Turns a ClusterReport into counts, and into problems with their next steps.
#pragma once

#include <string>
#include <vector>

#include "administration/administration_client.h"

namespace minitx {

struct Problem {
  std::string subject;  // Such as "node 3" or "host store7".
  std::string cause;
  std::string next_step;
};

struct ClusterHealth {
  size_t available_node_count = 0;
  size_t replica_count = 0;
  size_t running_replica_count = 0;
  // Primaries and followers.
  size_t current_replica_count = 0;
  size_t running_manager_count = 0;
  // No known problem would delay the failover of an available node.
  bool can_fail_over = false;
  // The most severe first. A host whose replicas are all down is one problem.
  std::vector<Problem> problems;
};

// Returns whether a manager without a state waits for replicas that `report` calls down. Until a
// replica has stored a membership, only those of node 0 confirm the managers.
bool lacks_confirming_replicas(const ClusterReport& report, bool has_stored_membership);

ClusterHealth assess_health(const ClusterReport& report);

// Returns a summary of three lines, and then the problems.
std::string format_health(const ClusterReport& report, const ClusterHealth& health,
                          size_t max_problem_count);

}  // namespace minitx
