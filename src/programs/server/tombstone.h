// The file "<data_directory>.tombstone-<cluster id>", which keeps a server of a salvaged cluster
// from starting. It lies beside the directory, so the directory stays unchanged, and a server of
// another cluster may use the same path. "<cluster file>.tombstone-<cluster id>" stops every server
// that reads that file, including one whose disk is mounted over its own tombstone later.
#pragma once

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// The file is durable on return.
Status write_tombstone(const ClusterProcess& process);
Status write_cluster_tombstone(const std::string& cluster_file, ClusterId cluster_id);
// A server calls this while it holds its process lock. The error is kInvalidArgument, after which
// systemd does not restart the server.
Status check_no_tombstone(const ClusterProcess& process);
Status check_no_cluster_tombstone(const std::string& cluster_file, const ClusterProcess& process);

}  // namespace minitx
