// Elects one of the managers, and replicates its state to the others. docs/managers.md describes
// the protocol. Each step is a function of the peers' latest statuses, so no request needs a retry.
#pragma once

#include "manager/manager_options.h"
#include "manager/manager_peers.h"
#include "manager/state_copy.h"

namespace minitx {

class Consensus final : private ManagerPeers::Observer {
 public:
  // No method may destroy the Consensus.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_term_start() = 0;
    virtual void handle_term_end() = 0;
    // The snapshot of another term is about to replace the copy's values.
    virtual void handle_snapshot(const StateValues& values) = 0;
    // Ends start_commit.
    virtual void handle_commit() = 0;
  };

  // `list` and `own_index` are as in ManagerPeers. The references must outlive the object.
  Consensus(ClusterId cluster_id, ManagerList list, size_t own_index, const ManagerOptions& options,
            Scheduler& scheduler, Network& network, StateCopy& copy, Observer& observer);

  // Call at once if this object replaces one with other addresses.
  void inherit_promises(const Consensus& predecessor);
  ManagerPeers& get_peers() { return peers_; }
  const ManagerList& get_list() const { return peers_.get_list(); }
  // Call when the copy's stored position has changed.
  void schedule_step();
  // Makes this manager the last choice in an election, and tells its followers that it stops.
  void prepare_stop();

  bool is_leader() const { return status_.role == ConsensusRole::kLeader; }
  // Returns the status of the leader that this manager follows, or nullptr.
  const PeerStatus* find_leader() const;
  // Returns the address of that leader, or this manager's if it leads, or nullptr.
  const std::string* find_leader_address() const;

  // The methods below require is_leader().
  // Applies `changes` to the copy. Observer::handle_commit follows once a majority has stored the
  // copy and has confirmed this term after this call, unless the term ends first.
  // The copy of the manager at `excluded_index` does not count.
  void start_commit(const StateValues& changes, std::optional<size_t> excluded_index = {});
  // Returns the addresses of the managers that could not store a change now.
  std::vector<std::string> list_lagging_managers() const;
  // Returns the addresses of the managers that may have stored more than this one.
  std::vector<std::string> list_unmerged_managers() const;

 private:
  // The leader's view of another manager.
  struct Follower {
    Incarnation incarnation = 0;
    // The follower counts once this round is confirmed without it. Until then it could be the
    // restarted voter of a later leader.
    uint64_t admission_round = 0;
    // A follower on another directory also waits until a majority has stored this position, which
    // has its new generation, without it.
    std::optional<StatePosition> generation_position;
    bool has_snapshot = false;
    // This term has stored all that the follower knew.
    bool is_merged = false;
  };

  void handle_peer_change() override { schedule_step(); }
  void handle_new_connection(size_t index) override;
  void handle_update(const StateUpdate& update) override;

  void send_heartbeat();
  void run_step();
  void update_own_status();
  void run_election();
  void count_votes();
  void record_term_start();
  void end_term();
  void lead_followers();
  // Returns the change that gives the manager at `index` a generation. It is empty if the manager
  // has the current one, and the state records that.
  StateValues issue_generation(size_t index, const PeerStatus& manager);
  // Applies `changes` to the copy, and sends them to the followers.
  void replicate_changes(const StateValues& changes);
  void send_update(size_t index, const StateValues& values, bool is_snapshot);

  size_t get_manager_count() const { return followers_.size(); }
  std::optional<size_t> find_leader_index() const;
  std::vector<PeerStatus> list_electors() const;
  // Returns the status of an admitted follower that is in contact, or nullptr.
  const PeerStatus* find_follower(size_t index) const;
  // Returns whether `predicate` holds for the statuses of a majority: this manager and followers.
  template <typename Predicate>
  bool holds_for_majority(Predicate predicate) const;

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateCopy& copy_;
  Observer& observer_;
  PeerStatus status_;
  // The term of the last snapshot that this process has accepted or sent.
  std::optional<Term> joined_term_;
  // This was the only manager, and no term has begun since the others were added.
  bool has_only_state_ = false;
  // The processes that this manager had heard when it last became a candidate, by index.
  std::vector<Incarnation> candidacy_incarnations_;
  // How long this manager has been in contact with a majority.
  Duration contact_time_{};
  // The number of terms that began soon after their predecessors, and until when it counts.
  uint32_t short_term_count_ = 0;
  TimePoint backoff_end_time_ = TimePoint::min();

  // By index.
  std::vector<Follower> followers_;
  uint64_t confirmed_round_ = 0;
  // The round that start_commit waits for.
  std::optional<uint64_t> commit_round_;
  std::optional<size_t> excluded_index_;

  Timer step_timer_;
  Timer heartbeat_timer_;
  ManagerPeers peers_;
};

}  // namespace minitx
