// Blocking access to the address that the data directory of a stopped replica stores.
#pragma once

#include <string>

#include "replica/directory_release.h"

namespace minitx {

// Fails unless `directory` holds a replica of that node.
StatusOr<MembershipRecord> read_directory_record(const std::string& directory, ClusterId cluster_id,
                                                 NodeId node_id);
// Fails if the replica of `directory` last ran on another host or path, or if `config`, which is
// this host's, starts it on another directory. A released directory passes.
Status check_source_directory(const std::string& directory, const ClusterConfig& config);
// See release_directory.
Status release_stopped_directory(const std::string& directory, const DirectoryRelease& release);

}  // namespace minitx
