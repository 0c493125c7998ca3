// The leading manager's connections to the replicas: registration, adoption of their newer state,
// polls, and a NodeSupervisor per node.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/membership_messages.h"
#include "manager/node_supervisor.h"
#include "manager/succession_check.h"

namespace minitx {

class ReplicaDirectory final : private NodeSupervisor::Host {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // A result of count_synced_replicas may have grown.
    virtual void handle_membership_sync() = 0;
    // A replica of a planned node has connected, and has a formatted directory.
    virtual void handle_planned_replica(const std::string& address) = 0;
    // Until this returns true, the replicas of the node are not admitted, so it does not serve.
    virtual bool is_node_addition_synced(NodeId node_id) = 0;
  };

  // The references must outlive the directory.
  ReplicaDirectory(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                   Observer& observer);

  // `consensus` is null with etcd. It and `config` must outlive the directory.
  void set_managers(Consensus* consensus, const ClusterConfig& config);
  // Fails unless at least one node starts an election.
  Status resume_nodes(const ResumeNodes& request);
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  // `messages` describe `change`, and go to every replica.
  void handle_stored_change(const StateChange& change, std::span<const Bytes> messages);
  // Runs `on_done` once every replica has sent a new report, or poll_timeout has expired.
  void poll_replicas(Task on_done);
  // Runs `task`, unless `lifetime` has expired, once no other manager can have led before this
  // call.
  void run_when_current(std::weak_ptr<bool> lifetime, Task task);
  // Starts no further failback, since the manager could exit before its election.
  void prepare_stop() { is_stopping_ = true; }

  bool is_adopting_state() const override { return adoption_timer_.is_pending(); }
  // Returns a node whose replicas may have failure entries or membership changes that this manager
  // has not heard of.
  std::optional<NodeId> find_unconfirmed_node() const;
  // Fails if there is such a node.
  Status check_confirmation() const;
  // Fails if lost or reverted replicas may have approved a move of the managers.
  Status check_managers_unreplaced() const;
  bool is_stopping() const override { return is_stopping_; }
  // Precondition: the node is in the stored membership.
  NodeSupervisor& get_supervisor(NodeId node_id) { return supervisors_[node_id]; }
  std::vector<NodeStatus> get_node_statuses() const;
  bool is_attached(NodeId node_id, size_t replica_index) const {
    return attached_sessions_.contains({node_id, replica_index});
  }
  // Counts the node's attached replicas whose disks have `min_version` of the membership or a later
  // one, except that at `skipped_index`.
  size_t count_synced_replicas(NodeId node_id, uint64_t min_version,
                               std::optional<size_t> skipped_index) const;
  bool has_attached_majority() const { return 2 * attached_sessions_.size() > replica_count_; }
  // Fails with kUnavailable, after merging the rest, if a node is not in the stored membership.
  Status merge_evidence(const StoreEvidence& evidence);
  OldDiskDetector& get_old_disk_detector() { return detector_; }
  ClientPoller& get_client_poller() { return witnesses_.get_client_poller(); }

 private:
  using SessionId = uint64_t;
  struct Session {
    Session(ReplicaDirectory& directory, SessionId id);

    MessageChannel channel;
    Hello hello;
    std::optional<Registration> registration;
    bool awaits_replica_state = false;
    bool has_answered_probe = false;
    uint64_t synced_membership_version = 0;
    // Empty if the replica is no member, is superseded, or awaits it.
    Generation generation;
    // See NodeSupervisor::may_supersede_directory.
    bool awaits_generation = false;
    // The latest report, while the session is not attached.
    std::optional<Report> report;
    uint64_t returned_round = 0;
    // The last process on a new directory that has registered at this session's address, and the
    // round that started then.
    uint64_t displacing_process_id = 0;
    uint64_t displacement_round = 0;
    // Set once the session is attached to its node's supervisor.
    std::optional<size_t> replica_index;
    ClientPoller::PeerId poll_peer_id = 0;
    TimePoint last_message_time;
    // The persisted LSN in the replica's first report that it is stopping.
    std::optional<Lsn> stop_lsn;
  };

  void handle_node_confirmation() override;
  void handle_service_gain() override;
  uint64_t get_round() const override { return round_; }
  std::vector<std::string> get_reverted_hosts() const;
  bool is_every_node_serving() const;
  void update_trusted_voters();
  ManagerListProof find_manager_proof(
      absl::FunctionRef<bool(const NodeSupervisor&)> has_quorum) const override;
  void announce_round() override;
  void issue_awaited_generation(NodeId node_id, size_t replica_index,
                                const Report& report) override;

  bool handle_message(SessionId id, const Registration& registration);
  bool handle_message(SessionId id, const Report& report);
  bool handle_message(SessionId id, const MembershipSynced& synced);
  bool handle_message(SessionId id, const PollReply& reply);
  bool handle_message(SessionId id, const DataLossReport& report);
  bool handle_message(SessionId id, const SubscriptionProbe& probe);
  void send_probe(uint64_t probe_id, size_t max_node_count);
  // A replica relays these two from its clients.
  bool handle_message(SessionId id, const DataLossClaim& claim);
  bool handle_message(SessionId id, const ProofReply& reply);
  bool handle_message(SessionId id, const RelayState& state);
  // Returns false if a node id is invalid.
  bool raise_persisted_lsns(std::span<const KnownLsn> known_lsns);
  bool handle_message(SessionId id, const FailureEntries& entries);
  bool handle_message(SessionId id, const ReplicaState& replica_state);
  Status adopt_entries(const FailureEntries& message);
  Status adopt_decided_membership(Membership membership, std::string_view sender_address = {});
  // Adopts the generations of `report`, and closes the sessions that they supersede, except `id`.
  void close_superseded_sessions(SessionId id, const Report& report);
  // Precondition: the session has a report, and is not attached.
  void assign_generation(SessionId id, size_t replica_index);
  // Returns a round that has started since `process_id` first registered in place of `rival`.
  uint64_t start_displacement_round(Session& rival, uint64_t process_id);
  bool is_superseded(const Session& session, size_t replica_index) const;
  void answer_stopping_replica(Session& session);
  // Refuses the replica, and returns false, unless `status` is ok.
  bool check_adoption(SessionId id, const Status& status);
  uint64_t get_membership_digest();
  void schedule_admission(SessionId id);
  void admit_session(SessionId id);
  void attach_session(SessionId id, size_t replica_index);
  // Returns whether the replica, which is not admitted, is about to become a member.
  bool is_planned(const Session& session) const;
  void refuse_session(SessionId id);
  void close_session(SessionId id);
  void close_silent_sessions();
  bool has_enough_reports() const;
  void add_supervisors();
  void run_election_steps();

  uint64_t poll_persisted_lsn(NodeId node_id, Task on_done);
  void schedule_poll(Task on_done);
  void start_poll();
  void remove_from_poll(SessionId id);
  void finish_poll();

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  Observer& observer_;
  // Nodes with a lower id were not added by this manager, and may have a newer state.
  size_t inherited_node_count_;
  WitnessRegistry witnesses_;
  OldDiskDetector detector_;
  std::deque<NodeSupervisor> supervisors_;
  size_t replica_count_ = 0;
  bool is_stopping_ = false;

  SessionId next_session_id_ = 0;
  std::map<SessionId, Session> sessions_;
  // By node id and replica index.
  std::map<std::pair<NodeId, size_t>, SessionId> attached_sessions_;
  uint64_t digest_version_ = 0;
  uint64_t membership_digest_ = 0;
  Timer adoption_timer_;
  Timer min_adoption_timer_;
  Timer sweep_timer_;
  uint64_t round_ = 0;
  Timer round_timer_{scheduler_};
  Timer confirmation_timer_{scheduler_};
  Timer trust_timer_{scheduler_};
  SuccessionCheck succession_check_{scheduler_, [this](uint64_t probe_id, size_t max_node_count) {
                                      send_probe(probe_id, max_node_count);
                                    }};

  // The next poll, which starts when the current one ends.
  Poll next_poll_;
  std::vector<Task> next_poll_tasks_;
  uint64_t poll_id_ = 0;
  std::set<SessionId> polled_sessions_;
  std::vector<Task> poll_tasks_;
  Timer poll_timer_;
};

}  // namespace minitx
