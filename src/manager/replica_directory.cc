#include "manager/replica_directory.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"
#include "manager/graceful_stop.h"

namespace minitx {

ReplicaDirectory::Session::Session(ReplicaDirectory& directory, SessionId id)
    : channel(
          [&directory, id](ByteView message) {
            directory.sessions_.at(id).last_message_time = directory.scheduler_.get_time();
            return dispatch_message<Report, PollReply, DataLossReport, Registration, FailureEntries,
                                    Membership>(message, [&](const auto& decoded) {
              return directory.handle_message(id, decoded);
            });
          },
          [&directory, id] { directory.close_session(id); }),
      last_message_time(directory.scheduler_.get_time()) {}

ReplicaDirectory::ReplicaDirectory(const ManagerOptions& options, Scheduler& scheduler,
                                   StateKeeper& keeper, bool may_be_old,
                                   FatalErrorCallback on_fatal_error)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      on_fatal_error_(std::move(on_fatal_error)),
      detector_(options, scheduler, keeper,
                [this](NodeId node_id, Task on_done) {
                  poll_persisted_lsn(node_id, std::move(on_done));
                }),
      adoption_timer_(scheduler),
      min_adoption_timer_(scheduler),
      sweep_timer_(scheduler),
      poll_timer_(scheduler) {
  add_supervisors();
  if (may_be_old) {
    adoption_timer_.start_after(options.adoption_timeout, [this] { advance_supervisors(); });
    min_adoption_timer_.start_after(options.min_adoption_time, [this] {
      if (!adoption_timer_.is_pending() || !has_enough_reports()) return;
      adoption_timer_.cancel();
      advance_supervisors();
    });
  }
  close_silent_sessions();
}

bool ReplicaDirectory::is_adopting_state() const {
  return adoption_timer_.is_pending() || !ahead_sessions_.empty();
}

bool ReplicaDirectory::has_enough_reports() const {
  if (attached_sessions_.size() == replica_count_) return true;
  return !min_adoption_timer_.is_pending() &&
         std::all_of(supervisors_.begin(), supervisors_.end(),
                     std::mem_fn(&NodeSupervisor::has_reporting_quorum));
}

std::vector<NodeStatus> ReplicaDirectory::get_node_statuses() const {
  std::vector<NodeStatus> statuses;
  statuses.reserve(supervisors_.size());
  for (const NodeSupervisor& supervisor : supervisors_) statuses.push_back(supervisor.get_status());
  return statuses;
}

void ReplicaDirectory::add_supervisors() {
  const std::vector<NodeConfig>& nodes = keeper_.get_stored_state().membership.nodes;
  for (NodeId node_id = supervisors_.size(); node_id < nodes.size(); ++node_id) {
    detector_.add_node(node_id);
    supervisors_.emplace_back(node_id, options_, scheduler_, keeper_, detector_,
                              static_cast<Host&>(*this));
    replica_count_ += nodes[node_id].replicas.size();
  }
}

void ReplicaDirectory::advance_supervisors() {
  for (NodeSupervisor& supervisor : supervisors_) supervisor.advance();
}

void ReplicaDirectory::accept_connection(std::unique_ptr<Connection> connection,
                                         const Hello& hello) {
  const SessionId id = next_session_id_++;
  Session& session = sessions_.try_emplace(id, *this, id).first->second;
  session.hello = hello;
  session.channel.adopt(std::move(connection));
}

bool ReplicaDirectory::handle_message(SessionId id, const Registration& registration) {
  Session& session = sessions_.at(id);
  if (session.registration) return false;
  session.registration = registration;
  return true;
}

bool ReplicaDirectory::handle_message(SessionId id, const Report& report) {
  Session& session = sessions_.at(id);
  if (!session.registration) return false;
  if (session.replica_index) {
    supervisors_[session.hello.node_id].handle_report(*session.replica_index, report);
    if (report.status.is_stopping && !is_adopting_state()) answer_stopping_replica(session);
    return true;
  }
  if (std::exchange(session.report, report)) return true;
  const ClusterState& state = keeper_.get_state();
  if (is_ahead(session, state)) {
    ahead_sessions_.insert(id);
    session.channel.send(GetNewerState{state.failure_log.get_epoch(), state.membership.version});
  } else {
    resume_admission(id);
  }
  return true;
}

void ReplicaDirectory::answer_stopping_replica(Session& session) {
  const NodeStatus node = supervisors_[session.hello.node_id].get_status();
  const StopAction action = choose_stop_action(node, *session.replica_index);
  if (action == StopAction::kHandOver) session.channel.send(HandOver{node.ballot});
  if (action == StopAction::kExit) session.channel.send(ExitPermission{});
}

bool ReplicaDirectory::handle_message(SessionId id, const FailureEntries& entries) {
  if (!ahead_sessions_.contains(id)) return true;
  ClusterState& state = keeper_.modify_state();
  const Status status = state.failure_log.merge_entries(entries.start_epoch, entries.entries);
  if (status.code() == StatusCode::kCorruption) report_divergence(status);
  if (!status.ok()) return false;
  resume_admission(id);
  return true;
}

bool ReplicaDirectory::handle_message(SessionId id, const Membership& membership) {
  if (!ahead_sessions_.contains(id)) return true;
  ClusterState& state = keeper_.modify_state();
  if (membership.version > state.membership.version) {
    // Nodes are never removed, and keep their replica count.
    const std::vector<NodeConfig>& nodes = state.membership.nodes;
    const auto has_same_count = [](const NodeConfig& first, const NodeConfig& second) {
      return first.replicas.size() == second.replicas.size();
    };
    if (membership.nodes.size() < nodes.size() ||
        !std::equal(nodes.begin(), nodes.end(), membership.nodes.begin(), has_same_count)) {
      return false;
    }
    state.membership = membership;
    state.ballots.resize(membership.nodes.size());
  }
  resume_admission(id);
  return true;
}

bool ReplicaDirectory::is_ahead(const Session& session, const ClusterState& state) const {
  return session.hello.failure_epoch > state.failure_log.get_epoch() ||
         session.registration->membership_version > state.membership.version;
}

void ReplicaDirectory::resume_admission(SessionId id) {
  if (is_ahead(sessions_.at(id), keeper_.get_state())) return;
  if (ahead_sessions_.contains(id)) {
    ClusterState& state = keeper_.modify_state();
    for (NodeId node_id = 0; node_id < state.ballots.size(); ++node_id) {
      const FailureEntry* entry = state.failure_log.find_latest_entry(node_id);
      Ballot& ballot = state.ballots[node_id].ballot;
      if (entry != nullptr) ballot = std::max(ballot, entry->ballot);
    }
  }
  // A deposed leader must not give a restarted replica an old ballot (S14).
  keeper_.run_when_stored([this, id] { admit_session(id); });
}

void ReplicaDirectory::admit_session(SessionId id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end() || found->second.replica_index) return;
  const Session& session = found->second;
  const Hello& hello = session.hello;
  if (const Status status = check_chain_hash(hello, keeper_.get_stored_state().failure_log);
      !status.ok()) {
    report_divergence(make_error(status.code(), "{} replica_address={}", status.message(),
                                 session.registration->address));
    return close_session(id);
  }
  const bool was_adopting = is_adopting_state();
  const std::optional<size_t> replica_index =
      hello.node_id < supervisors_.size()
          ? supervisors_[hello.node_id].find_replica(session.registration->address)
          : std::nullopt;
  if (replica_index) {
    attach_session(id, *replica_index);
  } else {
    refuse_session(id);
  }
  ahead_sessions_.erase(id);
  if (adoption_timer_.is_pending() && has_enough_reports()) adoption_timer_.cancel();
  if (was_adopting && !is_adopting_state()) advance_supervisors();
}

void ReplicaDirectory::attach_session(SessionId id, size_t replica_index) {
  Session& session = sessions_.at(id);
  const std::pair key(session.hello.node_id, replica_index);
  if (const auto found = attached_sessions_.find(key); found != attached_sessions_.end()) {
    // The newer connection belongs to the newer process.
    if (found->second > id) return close_session(id);
    close_session(found->second);
  }
  attached_sessions_[key] = id;
  session.replica_index = replica_index;

  const ClusterState& state = keeper_.get_stored_state();
  send_failure_entries(session.channel.get_connection(), state.failure_log,
                       session.hello.failure_epoch);
  if (session.registration->membership_version < state.membership.version) {
    session.channel.send(state.membership);
  }
  NodeSupervisor& supervisor = supervisors_[session.hello.node_id];
  supervisor.attach_replica(replica_index, session.channel);
  supervisor.handle_report(replica_index, *std::exchange(session.report, std::nullopt));
}

void ReplicaDirectory::refuse_session(SessionId id) {
  Session& session = sessions_.at(id);
  // The replica may belong to a membership that this manager is yet to adopt.
  const StatusCode code = is_adopting_state() ? StatusCode::kUnavailable : StatusCode::kNotFound;
  send_refusal(session.channel.get_connection(),
               make_error(code, "the replica is not a member of the cluster: node_id={} address={}",
                          session.hello.node_id, session.registration->address));
  close_session(id);
}

void ReplicaDirectory::close_session(SessionId id) {
  const NodeId node_id = sessions_.at(id).hello.node_id;
  const std::optional<size_t> replica_index = sessions_.at(id).replica_index;
  sessions_.erase(id);
  if (replica_index) {
    attached_sessions_.erase({node_id, *replica_index});
    supervisors_[node_id].detach_replica(*replica_index);
  }
  if (ahead_sessions_.erase(id) != 0) advance_supervisors();
  remove_from_poll(id);
}

void ReplicaDirectory::close_silent_sessions() {
  std::vector<SessionId> silent_ids;
  for (const auto& [id, session] : sessions_) {
    if (scheduler_.get_time() - session.last_message_time > options_.replica_timeout) {
      silent_ids.push_back(id);
    }
  }
  for (const SessionId id : silent_ids) close_session(id);
  sweep_timer_.start_after(options_.replica_timeout / 2, [this] { close_silent_sessions(); });
}

// A deposed leader's unstored entries diverge too; only the real leader stops.
void ReplicaDirectory::report_divergence(const Status& error) {
  keeper_.run_when_stored([this, error] { on_fatal_error_(error); });
}

void ReplicaDirectory::handle_stored_change(const StateChange& change,
                                            std::span<const Bytes> messages) {
  std::vector<SessionId> replaced_ids;
  for (const auto& [key, id] : attached_sessions_) {
    Session& session = sessions_.at(id);
    for (const Bytes& message : messages) session.channel.send_encoded(message);
    if (change.membership &&
        supervisors_[key.first].find_replica(session.registration->address) != key.second) {
      replaced_ids.push_back(id);
    }
  }
  for (const SessionId id : replaced_ids) refuse_session(id);
  add_supervisors();
  if (!change.ballots) return;
  for (NodeSupervisor& supervisor : supervisors_) supervisor.handle_stored_ballot();
}

void ReplicaDirectory::poll_persisted_lsn(NodeId node_id, Task on_done) {
  next_poll_.node_ids.push_back(node_id);
  schedule_poll(std::move(on_done));
}

void ReplicaDirectory::poll_replicas(Task on_done) {
  next_poll_.requests_statistics = true;
  schedule_poll(std::move(on_done));
}

void ReplicaDirectory::schedule_poll(Task on_done) {
  next_poll_tasks_.push_back(std::move(on_done));
  if (!poll_timer_.is_pending()) poll_timer_.defer([this] { start_poll(); });
}

void ReplicaDirectory::start_poll() {
  poll_tasks_ = std::exchange(next_poll_tasks_, {});
  next_poll_.poll_id = ++poll_id_;
  const Bytes message = encode(Poll::kType, std::exchange(next_poll_, {}));
  for (const auto& [key, id] : attached_sessions_) {
    sessions_.at(id).channel.send_encoded(message);
    polled_sessions_.insert(id);
  }
  poll_timer_.start_after(polled_sessions_.empty() ? Duration::zero() : options_.poll_timeout,
                          [this] { finish_poll(); });
}

bool ReplicaDirectory::raise_persisted_lsns(std::span<const KnownLsn> known_lsns) {
  for (const KnownLsn& known : known_lsns) {
    if (known.node_id >= supervisors_.size()) return false;
    detector_.raise_persisted_lsn(known.node_id, known.persisted_lsn);
    if (detector_.has_confirmed_loss(known.node_id)) supervisors_[known.node_id].advance();
  }
  return true;
}

bool ReplicaDirectory::handle_message(SessionId /*id*/, const DataLossReport& report) {
  return raise_persisted_lsns(report.known_lsns);
}

bool ReplicaDirectory::handle_message(SessionId id, const PollReply& reply) {
  if (!raise_persisted_lsns(reply.known_lsns)) return false;
  if (reply.poll_id == poll_id_) remove_from_poll(id);
  return true;
}

void ReplicaDirectory::remove_from_poll(SessionId id) {
  if (polled_sessions_.erase(id) != 0 && polled_sessions_.empty()) {
    poll_timer_.defer([this] { finish_poll(); });
  }
}

void ReplicaDirectory::finish_poll() {
  for (const SessionId id : std::exchange(polled_sessions_, {})) {
    const Session& session = sessions_.at(id);
    supervisors_[session.hello.node_id].mark_unresponsive(*session.replica_index);
  }
  for (Task& task : std::exchange(poll_tasks_, {})) task();
  if (!next_poll_tasks_.empty()) poll_timer_.defer([this] { start_poll(); });
}

}  // namespace minitx
