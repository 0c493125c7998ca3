// Restores redundancy: replaces each replica that has been down for rebuild_delay by an empty one
// on a host whose agent offers room. The new replica catches up like any other.
//
// A node, a target host and a source host each take part in one rebuild at a time. The state here
// is not stored: a new leader measures the delay again.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "manager/replica_directory.h"

namespace minitx {

class Rebuilder {
 public:
  // The references must outlive the rebuilder.
  Rebuilder(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
            ReplicaDirectory& replicas);

  // Fails if the offer has a malformed address.
  Status record_offer(const HostOffer& offer);
  // Adds to the problem of each replica that is down when it will be rebuilt, or why it is not.
  void describe_rebuilds(std::vector<NodeStatus>& nodes) const;

 private:
  struct Outage {
    TimePoint start_time;
    // Why the rebuild has not started although it is due.
    const char* wait_reason = nullptr;
  };
  struct Offer {
    HostOffer value;
    TimePoint arrival_time;
  };
  struct Rebuild {
    size_t replica_index = 0;
    std::string source_host;
    std::string target_host;
  };
  struct HostLoad {
    size_t preferred_replica_count = 0;
    size_t replica_count = 0;
  };

  void check_replicas();
  void update_outages();
  bool is_due(const Outage& outage) const;
  void remove_finished_rebuilds();
  // Returns why the rebuild cannot start, or nullptr once it has started.
  const char* start_rebuild(NodeId node_id, size_t replica_index);
  // Returns nullptr if no host can take the replica now.
  const HostOffer* choose_offer(const NodeConfig& node, size_t replica_index,
                                uint64_t stored_bytes) const;
  std::map<std::string, HostLoad> get_host_loads() const;

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  ReplicaDirectory& replicas_;
  // By node id and address.
  std::map<std::pair<NodeId, std::string>, Outage> outages_;
  // By host.
  std::map<std::string, Offer> offers_;
  std::map<NodeId, Rebuild> rebuilds_;
  Timer timer_;
};

}  // namespace minitx
