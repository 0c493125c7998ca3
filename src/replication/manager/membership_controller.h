// The leader's part in changes of the membership. A change succeeds only once the managers have
// stored it and a majority of each affected node has synced it, so that it survives the loss of
// every manager's state. A replacement or an enlargement affects one node, and the others all.
#pragma once

#include <list>
#include <map>

#include "manager/replica_directory.h"

namespace minitx {

class MembershipController {
 public:
  // kUnavailable means that the request is to be repeated. Its change may be stored.
  using DoneCallback = absl::AnyInvocable<void(Status)>;

  // The references must outlive the controller.
  MembershipController(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                       ReplicaDirectory& replicas);

  // `Request` is an argument of change_membership. `on_done` runs later, unless this fails.
  template <typename Request>
  Status start_change(const Request& request, DoneCallback on_done);

  // See ReplicaDirectory::Observer.
  void handle_membership_sync();
  void handle_planned_replica(const std::string& address);
  bool is_node_addition_synced(NodeId node_id);

 private:
  // The replicas that must sync a change.
  struct SyncQuorum {
    // The half-open range of the affected nodes.
    NodeId first_node_id = 0;
    NodeId end_node_id = kMaxNodeCount;
    // Empty if a majority is required.
    std::optional<size_t> required_count;
    // A new replica is no member of the configuration that approves it.
    std::optional<size_t> skipped_index;
  };
  struct Waiter {
    SyncQuorum quorum;
    TimePoint deadline;
    DoneCallback on_done;
  };

  template <typename Request>
  SyncQuorum get_sync_quorum(const Request& request);
  // Precondition: `request` changes the membership.
  template <typename Request>
  Status check_new_change(const Request& request);
  Status check_new_change(const ReplaceReplica& request);
  // Fails unless the connected replicas that have synced `min_version` form `quorum`.
  Status check_quorum(const SyncQuorum& quorum, uint64_t min_version) const;
  Status check_sync(const SyncQuorum& quorum) const;
  template <typename Request>
  Status check_not_withdrawn(const Request& /*request*/) const {
    return {};
  }
  Status check_not_withdrawn(const ReplaceReplica& request) const;
  void store_membership(Membership membership);
  void finish_waiters();

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  ReplicaDirectory& replicas_;
  // In the order of their deadlines.
  std::list<Waiter> waiters_;
  Timer waiter_timer_;
  // By address: when a replica of a planned node last connected.
  std::map<std::string, TimePoint> planned_contact_times_;
  // This leader has added the nodes from this id on, and too few replicas have synced that.
  std::optional<NodeId> first_unsynced_node_id_;
};

}  // namespace minitx
