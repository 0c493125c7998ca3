// The file "<data_directory>.tombstone-<cluster id>", which keeps a server of a salvaged cluster
// from starting. It lies beside the directory, so the directory stays unchanged, and a server of
// another cluster may use the same path.
#pragma once

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// The file is durable on return.
Status write_tombstone(const ClusterProcess& process);
// A server calls this while it holds its process lock. The error is kInvalidArgument, after which
// systemd does not restart the server.
Status check_no_tombstone(const ClusterProcess& process);

}  // namespace minitx
