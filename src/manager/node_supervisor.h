// The leading manager's work for one node: follows its replicas' reports, runs its elections and
// writes its failure entries.
#pragma once

#include <optional>
#include <vector>

#include "control/administration_messages.h"
#include "control/control_messages.h"
#include "control/message_channel.h"
#include "manager/election.h"
#include "manager/state_keeper.h"

namespace minitx {

class NodeSupervisor {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // Returns whether the replicas may still have a newer failure log or ballot than the manager.
    virtual bool is_adopting_state() const = 0;
    virtual bool is_stopping() const = 0;
    // Asks all replicas for the persisted LSN of `node_id`, passes the answers to
    // raise_persisted_lsn and then runs `on_done`.
    virtual void poll_persisted_lsn(NodeId node_id, Task on_done) = 0;
  };

  // The node must be in the keeper's stored membership. The references must outlive the supervisor.
  NodeSupervisor(NodeId node_id, const ManagerOptions& options, Scheduler& scheduler,
                 StateKeeper& keeper, Host& host);

  // Returns the index of the replica at `address` in the stored membership.
  std::optional<size_t> find_replica(const std::string& address) const;
  // `channel` must stay valid until detach_replica.
  void attach_replica(size_t index, MessageChannel& channel);
  void detach_replica(size_t index);
  void handle_report(size_t index, const Report& report);
  // The replica counts as down in get_status until its next report.
  void mark_unresponsive(size_t index) { replicas_[index].is_unresponsive = true; }
  void raise_persisted_lsn(Lsn lsn) { persisted_lsn_ = std::max(persisted_lsn_, lsn); }
  // Sends a newly stored ballot to the replicas.
  void handle_stored_ballot();
  // Takes the next step, if there is one.
  void advance();

  // Returns whether the attached replicas include a holder of every replicated record and of every
  // ballot that had a primary: they are all replicas, or a majority of voters.
  bool has_reporting_quorum() const;
  Status force_recovery();
  NodeStatus get_status() const;

 private:
  struct ReplicaView {
    MessageChannel* channel = nullptr;
    Report report;
    bool is_unresponsive = false;
  };

  const NodeConfig& get_config() const;
  Ballot get_stored_ballot() const;
  Ballot get_entry_ballot() const;
  template <typename Predicate>
  std::vector<ReplicaStatus> select_statuses(Predicate predicate) const;
  std::optional<size_t> find_primary() const;
  bool has_lost_primary() const;
  // Returns whether the primary of the stored ballot is in contact with a majority.
  bool has_primary_with_majority() const;
  // Returns why no election among `statuses` can succeed.
  std::optional<std::string> find_obstacle(std::span<const ReplicaStatus> statuses) const;
  std::string describe_missing_replicas(std::span<const ReplicaStatus> statuses) const;

  void append_failure_entry();
  void start_election();
  void finish_election();
  void schedule_failback();
  bool can_fail_back() const;

  const NodeId node_id_;
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  Host& host_;
  std::vector<ReplicaView> replicas_;
  Ballot announced_ballot_ = 0;
  Lsn persisted_lsn_ = 0;
  bool is_forced_ = false;

  // The ballot that this manager issued and has given to no replica yet, or 0.
  Ballot open_ballot_ = 0;
  bool is_polling_ = false;
  // The primary that the followers reported while it still claimed the role.
  std::optional<size_t> suspect_index_;
  std::optional<TimePoint> grace_start_time_;
  // The promoted replica, until a majority has reported contact with it or the timer expires.
  std::optional<size_t> promoted_index_;
  // Elections since the last failure entry.
  uint32_t attempt_count_ = 0;
  // The ballot of the election that the last failback caused, and how many came in a row.
  Ballot failback_ballot_ = 0;
  uint32_t failback_count_ = 0;
  Timer election_timer_;
  Timer failback_timer_;
};

}  // namespace minitx
