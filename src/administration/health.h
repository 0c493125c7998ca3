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
  // The most severe first. A host whose replicas are all down is one problem.
  std::vector<Problem> problems;
  // Faults that the cluster works around, so that one more host can still stop.
  std::vector<Problem> warnings;
};

// A follower that lags more is a problem: if another replica stopped, updates would wait for it.
inline constexpr Duration kMaxFollowerLag = 1s;

// Returns the age of the oldest record that a voter has not synced.
Duration get_max_follower_lag(const ClusterStatus& status);

ClusterHealth assess_health(const ClusterReport& report);

// Returns a summary of three lines, and then the problems and the warnings.
std::string format_health(const ClusterReport& report, const ClusterHealth& health,
                          size_t max_problem_count);

}  // namespace minitx
