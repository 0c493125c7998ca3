// The Prometheus metrics of a cluster; docs/monitoring.md lists them.
#pragma once

#include <string>

#include "administration/administration_client.h"

namespace minitx {

// Returns the text exposition format.
std::string format_metrics(const ClusterReport& report);

// Returns how many of the primary's records the replica has not synced. If the replica is still in
// an earlier ballot, only those of the primary's ballot count.
uint64_t get_replication_lag(const ReplicaStatus& primary, const ReplicaStatus& replica);

}  // namespace minitx
