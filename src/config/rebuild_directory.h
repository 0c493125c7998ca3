// The directories of replicas that replace others.
//
// A host keeps the replicas that the managers have rebuilt on it in one directory. Their paths
// therefore show, in every copy of the membership, that the host's agent runs them.
#pragma once

#include <string>

#include "config/cluster_process.h"

namespace minitx {

// Returns a data directory in `parent_directory` for the successor of `process` at `new_address`.
std::string make_replacement_directory(const std::string& parent_directory,
                                       const ClusterProcess& process,
                                       const std::string& new_address);

std::string make_rebuild_directory(const std::string& data_root, const std::string& host);
// Returns whether the data directory of `process` is in the rebuild directory of its host.
bool is_rebuilt(const ClusterProcess& process);
// Returns the rebuild directory of `replica`'s host, beside the replica's data directory.
std::string get_rebuild_directory(const ClusterProcess& replica);

}  // namespace minitx
