// Leadership among the managers, and batched writes of the leader's state.
//
// The leader is the manager whose compare-and-swap succeeded last. It acts only on stored changes,
// so a deposed leader can do no harm. On etcd, timing decides when a standby tries to take over; a
// ReplicatedStateStore holds its own elections.
#pragma once

#include <map>
#include <vector>

#include "env/scheduler.h"
#include "manager/cluster_state.h"
#include "manager/manager_options.h"

namespace minitx {

class StateKeeper {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual const std::string& get_address() const = 0;
    // The store is empty. Without a result, the keeper loads it again later.
    virtual std::optional<Membership> get_initial_membership() const = 0;
    // The state may be old or empty: no store can prove that it was not reverted.
    virtual void handle_leadership_gain() = 0;
    // Unstored changes and the tasks that wait for them are dropped.
    virtual void handle_leadership_loss() = 0;
    virtual void handle_stored_change(const StateChange& change) = 0;
    virtual void handle_fatal_error(Status error) = 0;
    // Returns whether so few replicas reach this leader that a standby may take over.
    virtual bool is_isolated() const = 0;
    // Precondition: is_isolated().
    virtual bool is_replica_attached(NodeId node_id, size_t replica_index) const = 0;
  };

  // The references must outlive the keeper.
  StateKeeper(const ClusterConfig& config, const ManagerOptions& options, Scheduler& scheduler,
              StateStore& store, Observer& observer);

  void start();
  // Gives up the leadership and the store's operation in progress, and starts again.
  void restart();
  // Makes no further call to the observer or the store.
  void stop();
  // Records that the replica at `replica_address` finds no leader. On etcd, a standby takes over at
  // its next poll if the leader is isolated, and has a majority of no node or of fewer nodes.
  void request_takeover(const std::string& replica_address);
  // Returns whether the last load found an empty store and no initial membership.
  bool awaits_initial_membership() const { return awaits_initial_membership_; }
  // Call when Observer::get_initial_membership has gained a result.
  void handle_initial_membership();
  // Returns the error of the last operation on etcd, unless that only lost a compare-and-swap.
  const Status& get_store_error() const { return store_error_; }
  const Settings& get_settings() const { return config_.settings; }

  // The methods below require leadership.
  const ClusterState& get_stored_state() const { return stored_state_; }
  // The stored state with the changes that are yet to be stored.
  const ClusterState& get_state() const { return state_; }
  // Like get_state, and stores the caller's changes at the end of this pass.
  ClusterState& modify_state();
  // Runs `task` once the earlier changes are stored, and this manager is known to have been the
  // leader at some time after this call.
  void run_when_stored(Task task);

 private:
  void watch_leader();
  void check_write();
  void replace_isolated_leader();
  std::string encode_isolation() const;
  void load_state();
  void handle_loaded_state(const StoredState& stored);
  void retry_after_error(const Status& error);
  void schedule_write();
  void start_write();
  void run_next_operation();
  void finish_write();
  void drop_leadership();
  bool polls_store() const {
    return !config_.etcd_endpoints.empty() &&
           (config_.managers.size() > 1 || has_seen_other_writer_);
  }

  const ClusterConfig& config_;
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateStore& store_;
  Observer& observer_;
  Timer timer_;

  bool is_stopped_ = false;
  bool is_leader_ = false;
  bool awaits_initial_membership_ = false;
  bool is_takeover_requested_ = false;
  // The time of the last request_takeover, by replica address.
  std::map<std::string, TimePoint> takeover_request_times_;
  // The result of encode_isolation in the leader's last write.
  std::string isolation_value_;
  // config_ may be from before `add-managers`, or from before the only manager's replacement.
  bool has_seen_other_writer_ = false;
  Status store_error_;
  // The result of the last check_write, and the time from which the next one is due.
  Status write_check_error_;
  TimePoint write_check_time_ = TimePoint::min();
  uint64_t version_ = 0;
  // When version_ was first seen.
  TimePoint version_time_;
  ClusterState stored_state_;
  ClusterState state_;

  bool is_write_requested_ = false;
  std::vector<Task> waiting_tasks_;
  // The write in progress.
  bool is_writing_ = false;
  StateChange change_;
  std::vector<StateValues> operations_;
  std::vector<Task> write_tasks_;
};

}  // namespace minitx
