// The leading manager's connections to the replicas: registration, adoption of their newer state,
// polls, and a NodeSupervisor per node.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "manager/node_supervisor.h"

namespace minitx {

class ReplicaDirectory final : private NodeSupervisor::Host {
 public:
  using FatalErrorCallback = absl::AnyInvocable<void(Status)>;

  // `may_be_old`: elect no primary until the replicas have reported, as ManagerOptions describes.
  // The references must outlive the directory.
  ReplicaDirectory(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                   bool may_be_old, FatalErrorCallback on_fatal_error);

  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  // `messages` describe `change`, and go to every replica.
  void handle_stored_change(const StateChange& change, std::span<const Bytes> messages);
  // Runs `on_done` once every replica has sent a new report, or poll_timeout has expired.
  void poll_replicas(Task on_done);
  // Starts no further failback, since the manager could exit before its election.
  void prepare_stop() { is_stopping_ = true; }

  bool is_adopting_state() const override;
  bool is_stopping() const override { return is_stopping_; }
  // Precondition: the node is in the stored membership.
  NodeSupervisor& get_supervisor(NodeId node_id) { return supervisors_[node_id]; }
  std::vector<NodeStatus> get_node_statuses() const;
  OldDiskDetector& get_old_disk_detector() { return detector_; }

 private:
  using SessionId = uint64_t;
  struct Session {
    Session(ReplicaDirectory& directory, SessionId id);

    MessageChannel channel;
    Hello hello;
    std::optional<Registration> registration;
    // The latest report, while the session is not attached.
    std::optional<Report> report;
    // Set once the session is attached to its node's supervisor.
    std::optional<size_t> replica_index;
    TimePoint last_message_time;
  };

  bool handle_message(SessionId id, const Registration& registration);
  bool handle_message(SessionId id, const Report& report);
  bool handle_message(SessionId id, const PollReply& reply);
  bool handle_message(SessionId id, const DataLossReport& report);
  // Returns false if a node id is invalid.
  bool raise_persisted_lsns(std::span<const KnownLsn> known_lsns);
  bool handle_message(SessionId id, const FailureEntries& entries);
  bool handle_message(SessionId id, const Membership& membership);
  void answer_stopping_replica(Session& session);
  bool is_ahead(const Session& session, const ClusterState& state) const;
  void resume_admission(SessionId id);
  void admit_session(SessionId id);
  void attach_session(SessionId id, size_t replica_index);
  void refuse_session(SessionId id);
  void close_session(SessionId id);
  void close_silent_sessions();
  void report_divergence(const Status& error);
  bool has_enough_reports() const;
  void add_supervisors();
  void advance_supervisors();

  void poll_persisted_lsn(NodeId node_id, Task on_done);
  void schedule_poll(Task on_done);
  void start_poll();
  void remove_from_poll(SessionId id);
  void finish_poll();

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  FatalErrorCallback on_fatal_error_;
  OldDiskDetector detector_;
  std::deque<NodeSupervisor> supervisors_;
  size_t replica_count_ = 0;
  bool is_stopping_ = false;

  SessionId next_session_id_ = 0;
  std::map<SessionId, Session> sessions_;
  // By node id and replica index.
  std::map<std::pair<NodeId, size_t>, SessionId> attached_sessions_;
  // Sessions whose newer failure log or membership is not stored yet.
  std::set<SessionId> ahead_sessions_;
  Timer adoption_timer_;
  Timer min_adoption_timer_;
  Timer sweep_timer_;

  // The next poll, which starts when the current one ends.
  Poll next_poll_;
  std::vector<Task> next_poll_tasks_;
  uint64_t poll_id_ = 0;
  std::set<SessionId> polled_sessions_;
  std::vector<Task> poll_tasks_;
  Timer poll_timer_;
};

}  // namespace minitx
