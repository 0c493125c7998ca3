// Chooses the host, the address and the directory of each process that `minitx replace` moves.
#pragma once

#include "administration/placement.h"
#include "config/cluster_process.h"

namespace minitx::cli {

class MovePlanner {
 public:
  explicit MovePlanner(std::vector<Host> hosts) : hosts_(std::move(hosts)) {}

  // Rotating through the hosts spreads the processes of a lost host.
  StatusOr<Host> choose_host(const ClusterConfig& config, const ClusterProcess& process);
  // An empty `data_directory` stands for a new one beside the old path.
  StatusOr<ReplicaConfig> plan_move(const ClusterConfig& config, const ClusterProcess& process,
                                    const AddressAllocator& allocate_address,
                                    const std::string& data_directory);

 private:
  const std::vector<Host> hosts_;
  size_t next_host_index_ = 0;
};

// Returns an absolute path without a trailing slash, since a suffix gives that of the lock file.
std::string normalize_data_directory(const std::string& path);

// Prints the move, and applies it to `process`.
void record_move(ClusterProcess& process, const ReplicaConfig& destination);

}  // namespace minitx::cli
