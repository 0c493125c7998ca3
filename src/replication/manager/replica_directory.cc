#include "manager/replica_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/former_addresses.h"
#include "control/manager_list.h"
#include "manager/election.h"
#include "manager/generation_rule.h"
#include "manager/graceful_stop.h"
#include "manager/membership_changes.h"
#include "manager/restored_backup.h"
#include "manager/state_adoption.h"

namespace minitx {

ReplicaDirectory::Session::Session(ReplicaDirectory& directory, SessionId id)
    : channel(
          [&directory, id](ByteView message) {
            directory.sessions_.at(id).last_message_time = directory.scheduler_.get_time();
            return dispatch_message<Report, PollReply, DataLossReport, Registration, FailureEntries,
                                    ReplicaState, MembershipSynced, DataLossClaim, ProofReply,
                                    RelayState, SubscriptionProbe>(
                message,
                [&](const auto& decoded) { return directory.handle_message(id, decoded); });
          },
          [&directory, id] { directory.close_session(id); }),
      last_message_time(directory.scheduler_.get_time()) {}

ReplicaDirectory::ReplicaDirectory(const ManagerOptions& options, Scheduler& scheduler,
                                   StateKeeper& keeper, Observer& observer)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      observer_(observer),
      inherited_node_count_(keeper.get_state().membership.nodes.size()),
      witnesses_(options, scheduler, keeper,
                 [this](NodeId node_id, Task on_done) {
                   return poll_persisted_lsn(node_id, std::move(on_done));
                 }),
      detector_(options, scheduler, keeper, witnesses_),
      adoption_timer_(scheduler),
      min_adoption_timer_(scheduler),
      sweep_timer_(scheduler),
      poll_timer_(scheduler) {
  add_supervisors();
  adoption_timer_.start_after(options.adoption_timeout, [this] { run_election_steps(); });
  min_adoption_timer_.start_after(options.min_adoption_time, [this] {
    if (!adoption_timer_.is_pending() || !has_enough_reports()) return;
    adoption_timer_.cancel();
    run_election_steps();
  });
  close_silent_sessions();
}

void ReplicaDirectory::set_managers(Consensus* consensus, const ClusterConfig& config) {
  witnesses_.set_managers(consensus, config);
  detector_.enable_proofs(config);
}

Status ReplicaDirectory::resume_nodes(const ResumeNodes& request) {
  const AddressSet addresses(request.destroyed_addresses.begin(),
                             request.destroyed_addresses.end());
  bool has_resumed_node = false;
  for (NodeSupervisor& supervisor : supervisors_) {
    has_resumed_node |= supervisor.resume_without(addresses);
  }
  if (has_resumed_node) return {};
  for (NodeId node_id = 0; node_id < supervisors_.size(); ++node_id) {
    const NodeStatus node = supervisors_[node_id].get_status();
    if (is_transient(node.wait_kind)) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "no node can resume without the named servers; node {}: {}", node_id,
                      node.wait_reason);
  }
  return {StatusCode::kFailedPrecondition, "no node waits for the named servers"};
}

std::optional<NodeId> ReplicaDirectory::find_unconfirmed_node() const {
  const auto found = std::ranges::find_if_not(supervisors_, &NodeSupervisor::is_state_confirmed);
  if (found == supervisors_.end() && supervisors_.size() >= inherited_node_count_) {
    return std::nullopt;
  }
  return found - supervisors_.begin();
}

Status ReplicaDirectory::check_confirmation() const {
  const std::optional<NodeId> node_id = find_unconfirmed_node();
  if (!node_id) return {};
  return make_error(StatusCode::kUnavailable,
                    "the manager has not heard from a quorum of a node since it started, so its "
                    "state may be old; start the node's replicas: node_id={}",
                    *node_id);
}

size_t ReplicaDirectory::count_synced_replicas(NodeId node_id, uint64_t min_version,
                                               std::optional<size_t> skipped_index) const {
  return std::count_if(attached_sessions_.lower_bound({node_id, 0}),
                       attached_sessions_.lower_bound({node_id + 1, 0}), [&](const auto& entry) {
                         return entry.first.second != skipped_index &&
                                sessions_.at(entry.second).synced_membership_version >= min_version;
                       });
}

void ReplicaDirectory::handle_node_confirmation() {
  if (!find_unconfirmed_node()) run_election_steps();
}

std::vector<std::string> ReplicaDirectory::get_reverted_hosts() const {
  std::vector<std::string> hosts = keeper_.get_state().reverted_hosts;
  for (const NodeSupervisor& supervisor : supervisors_) supervisor.add_reverted_hosts(hosts);
  return hosts;
}

// A move adds no record to a log, so the copy of an idle node passes although it has lost one. That
// node then restarts, and refills its lost or replaced copies from those that lack the move.
// verification/succession.pml models this rule.
ManagerListProof ReplicaDirectory::find_manager_proof(
    absl::FunctionRef<bool(const NodeSupervisor&)> has_quorum) const {
  const Membership& membership = keeper_.get_stored_state().membership;
  ManagerListProof proof = ManagerListProof::kMissing;
  std::optional<std::vector<std::string>> reverted_hosts;
  for (NodeId node_id = 0; node_id < supervisors_.size(); ++node_id) {
    if (!has_quorum(supervisors_[node_id])) continue;
    if (supervisors_[node_id].has_half_of_trusted_voters()) return ManagerListProof::kComplete;
    if (proof == ManagerListProof::kProvisional) continue;
    if (!reverted_hosts) reverted_hosts = get_reverted_hosts();
    if (!has_used_hosts(node_id, membership.nodes[node_id], membership, *reverted_hosts)) {
      proof = ManagerListProof::kProvisional;
    }
  }
  return proof;
}

bool ReplicaDirectory::is_every_node_serving() const {
  return std::ranges::all_of(supervisors_, &NodeSupervisor::is_serving);
}

void ReplicaDirectory::handle_service_gain() {
  trust_timer_.defer([this] { update_trusted_voters(); });
}

void ReplicaDirectory::update_trusted_voters() {
  if (!is_every_node_serving()) return;
  if (!keeper_.get_state().reverted_hosts.empty()) keeper_.modify_state().reverted_hosts.clear();
  for (NodeSupervisor& supervisor : supervisors_) supervisor.mark_trusted_voters();
}

Status ReplicaDirectory::check_managers_unreplaced() const {
  if (witnesses_.uses_etcd() || keeper_.get_state().failure_log.get_epoch() == 0 ||
      is_every_node_serving()) {
    return {};
  }
  const ManagerListProof proof = find_manager_proof(&NodeSupervisor::has_half_of_copies);
  if (proof == ManagerListProof::kComplete) return {};
  if (proof == ManagerListProof::kProvisional) {
    const std::vector<std::string_view> addresses = list_absent_replicas(witnesses_.get_nodes());
    if (addresses.empty()) return {};
    return make_error(StatusCode::kUnavailable,
                      "a node does not serve, and an absent replica may show that the managers "
                      "have been replaced; start the replica, or resume the node: address={}",
                      addresses.front());
  }
  if (std::ranges::any_of(supervisors_, &NodeSupervisor::has_half_of_copies)) {
    return make_error(StatusCode::kUnavailable,
                      "each node with half of its copies has had a replica on the host of a "
                      "reverted copy, so the managers may have been replaced; wait until every "
                      "node serves, or return the current disks: reverted_hosts={}",
                      fmt::join(get_reverted_hosts(), ","));
  }
  return make_error(StatusCode::kUnavailable,
                    "no node has half of its copies, so the managers may have been replaced; "
                    "return the disks, or use `minitx salvage`: node_count={}",
                    supervisors_.size());
}

void ReplicaDirectory::announce_round() {
  round_timer_.defer([this] {
    for (NodeSupervisor& supervisor : supervisors_) supervisor.send_ballots();
  });
}

void ReplicaDirectory::run_when_current(std::weak_ptr<bool> lifetime, Task task) {
  keeper_.run_when_stored([this, lifetime = std::move(lifetime), task = std::move(task)]() mutable {
    if (lifetime.expired()) return;
    if (witnesses_.uses_etcd() || !is_rule_enabled(SafetyRule::kUnreplacedManagers)) return task();
    succession_check_.run_when_confirmed(std::move(lifetime), std::move(task));
  });
}

void ReplicaDirectory::send_probe(uint64_t probe_id, size_t max_node_count) {
  for (NodeSupervisor& supervisor : supervisors_) {
    if (supervisor.send_probe(SubscriptionProbe{probe_id}) && --max_node_count == 0) return;
  }
}

bool ReplicaDirectory::handle_message(SessionId id, const SubscriptionProbe& probe) {
  Session& session = sessions_.at(id);
  if (!session.replica_index) {
    if (!std::exchange(session.has_answered_probe, true)) schedule_admission(id);
    return true;
  }
  if (supervisors_[session.hello.node_id].record_probe_answer(*session.replica_index,
                                                              probe.refresh_id)) {
    succession_check_.confirm_probe(probe.refresh_id);
  }
  return true;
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
    supervisors_.emplace_back(node_id, options_, scheduler_, keeper_, detector_, witnesses_,
                              static_cast<Host&>(*this), node_id < inherited_node_count_);
    replica_count_ += nodes[node_id].replicas.size();
  }
}

void ReplicaDirectory::run_election_steps() {
  for (NodeSupervisor& supervisor : supervisors_) supervisor.run_election_step();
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
  const ClusterState& state = keeper_.get_state();
  const Hello& hello = session.hello;
  if (!check_adoption(id,
                      check_restored_backup(hello.cluster_id, registration.backup_id, keeper_))) {
    return false;
  }
  session.awaits_replica_state =
      state.failure_log.find_common_epoch(hello.failure_log) < hello.failure_log.epoch ||
      hello.node_id >= state.membership.nodes.size() ||
      registration.image_bytes > state.membership.nodes[hello.node_id].size_bytes ||
      (registration.membership_digest != 0 &&
       registration.membership_digest != get_membership_digest());
  if (session.awaits_replica_state) {
    session.channel.send(GetReplicaState{state.failure_log.create_summary()});
  } else {
    record_restored_backup(hello.cluster_id, registration.backup_id, keeper_, scheduler_);
  }
  return true;
}

// Cached, because thousands of replicas register at once.
uint64_t ReplicaDirectory::get_membership_digest() {
  const Membership& membership = keeper_.get_stored_state().membership;
  if (std::exchange(digest_version_, membership.version) != membership.version) {
    membership_digest_ = compute_membership_digest(membership);
  }
  return membership_digest_;
}

bool ReplicaDirectory::handle_message(SessionId id, const Report& report) {
  Session& session = sessions_.at(id);
  if (!session.registration) return false;
  if (session.replica_index) {
    close_superseded_sessions(id, report);
    // The process has advanced the generation of its directory.
    if (session.generation.process != 0 &&
        report.generation.process == session.generation.process &&
        report.generation > session.generation) {
      session.generation = report.generation;
      supervisors_[session.hello.node_id].set_generation(*session.replica_index, report.generation);
    }
    if (is_superseded(session, *session.replica_index)) return false;
    supervisors_[session.hello.node_id].handle_report(*session.replica_index, report);
    if (std::exchange(session.returned_round, report.round) != report.round) {
      confirmation_timer_.defer([this] {
        for (NodeSupervisor& supervisor : supervisors_) supervisor.update_confirmations();
      });
    }
    if (report.status.is_stopping && !is_adopting_state()) answer_stopping_replica(session);
    return true;
  }
  if (!std::exchange(session.report, report)) schedule_admission(id);
  return true;
}

bool ReplicaDirectory::handle_message(SessionId id, const MembershipSynced& synced) {
  Session& session = sessions_.at(id);
  session.synced_membership_version = synced.version;
  if (session.replica_index) {
    supervisors_[session.hello.node_id].handle_membership_sync(*session.replica_index,
                                                               synced.version);
  }
  observer_.handle_membership_sync();
  return true;
}

void ReplicaDirectory::answer_stopping_replica(Session& session) {
  NodeSupervisor& supervisor = supervisors_[session.hello.node_id];
  const NodeStatus node = supervisor.get_status();
  if (!session.stop_lsn) session.stop_lsn = node.replicas[*session.replica_index].persisted_lsn;
  const StopAction action = choose_stop_action(node, *session.replica_index, *session.stop_lsn);
  if (action == StopAction::kWait) {
    session.channel.send(CatchUpProgress{get_catch_up_position(node)});
    supervisor.request_reports();
  }
  if (action == StopAction::kHandOver) supervisor.request_hand_over();
  if (action == StopAction::kExit) session.channel.send(ExitPermission{});
}

bool ReplicaDirectory::handle_message(SessionId id, const FailureEntries& entries) {
  const Session& session = sessions_.at(id);
  if (!session.registration) return false;
  // The ReplicaState will have these entries, and the earlier ones too.
  return session.awaits_replica_state || check_adoption(id, adopt_entries(entries));
}

bool ReplicaDirectory::handle_message(SessionId id, const ReplicaState& replica_state) {
  Session& session = sessions_.at(id);
  if (!std::exchange(session.awaits_replica_state, false)) return false;
  const size_t old_node_count = keeper_.get_state().membership.nodes.size();
  const uint64_t backup_id = session.registration->backup_id;
  Status status = check_restored_backup(session.hello.cluster_id, backup_id, keeper_);
  if (status.ok()) status = adopt_entries(replica_state.failure_entries);
  if (status.ok()) record_restored_backup(session.hello.cluster_id, backup_id, keeper_, scheduler_);
  if (status.ok())
    status = adopt_decided_membership(replica_state.membership, session.registration->address);
  if (status.ok()) {
    status = adopt_image_size(session.hello.node_id, session.registration->image_bytes, keeper_);
  }
  const size_t node_count = keeper_.get_state().membership.nodes.size();
  if (node_count > old_node_count) inherited_node_count_ = node_count;
  if (!check_adoption(id, status)) return false;
  schedule_admission(id);
  return true;
}

// Drops the replacements that cannot have been decided, because the replica that they replace may
// have the only current copy by now. Later managers may have decided one without this leader.
Status ReplicaDirectory::adopt_decided_membership(Membership membership,
                                                  std::string_view sender_address) {
  const Membership& own = keeper_.get_state().membership;
  const ManagerList own_list = get_manager_list(own);
  const bool may_drop =
      membership.version != 0 && is_rule_enabled(SafetyRule::kDroppedReplacement) &&
      merge_manager_lists(own_list, get_manager_list(membership)).addresses == own_list.addresses;
  bool has_dropped = false;
  for (NodeId node_id = 0;
       may_drop && node_id < std::min(supervisors_.size(), membership.nodes.size()); ++node_id) {
    const std::vector<ReplicaConfig>& replicas = membership.nodes[node_id].replicas;
    // A node's only replica decides its move alone.
    if (replicas.size() == 1 || replicas.size() != own.nodes[node_id].replicas.size()) {
      continue;
    }
    for (uint32_t index = 0; index < replicas.size(); ++index) {
      const std::string& address = replicas[index].address;
      if (address == own.nodes[node_id].replicas[index].address ||
          find_former_replica(own, node_id, address) ||
          !supervisors_[node_id].is_replacement_obsolete(membership, index, sender_address)) {
        continue;
      }
      spdlog::warn(
          "a replacement that too few replicas have synced is dropped: node_id={} address={}",
          node_id, address);
      restore_replica(node_id, index, own, membership);
      has_dropped = true;
    }
  }
  // The sender accepts only a higher version than its own.
  membership.version += has_dropped;
  return adopt_membership(membership, keeper_);
}

// Entries that contradict each other prove that a node has served from an old disk.
Status ReplicaDirectory::adopt_entries(const FailureEntries& message) {
  MINITX_RETURN_IF_ERROR(adopt_failure_entries(message, keeper_));
  std::vector<KnownLsn> end_lsns;
  for (const FailureEntry& entry : message.entries) {
    if (entry.node_id < supervisors_.size()) {
      end_lsns.push_back({entry.node_id, entry.end_lsn});
    }
  }
  raise_persisted_lsns(end_lsns);
  return {};
}

Status ReplicaDirectory::merge_evidence(const StoreEvidence& evidence) {
  MINITX_RETURN_IF_ERROR(adopt_entries(evidence.failure_entries));
  for (const Membership& membership : evidence.memberships) {
    if (const Status status = adopt_decided_membership(membership); !status.ok()) {
      spdlog::error("the membership of another manager cannot be merged: {}", status.message());
    }
  }
  for (const ReplicaWatermark& watermark : evidence.watermarks) {
    if (watermark.node_id >= supervisors_.size()) continue;
    detector_.raise_watermark(watermark.node_id, watermark.replica_index, watermark.lsn);
  }
  for (const auto& [node_id, position] : evidence.positions) {
    if (node_id < supervisors_.size()) detector_.add_position(node_id, position);
  }
  Status status;
  for (const KnownLsn& known : evidence.known_lsns) {
    if (raise_persisted_lsns({&known, 1})) continue;
    status = make_error(StatusCode::kUnavailable, "the manager has not heard of a node: node_id={}",
                        known.node_id);
  }
  return status;
}

bool ReplicaDirectory::check_adoption(SessionId id, const Status& status) {
  if (!status.ok()) send_refusal(sessions_.at(id).channel.get_connection(), status);
  return status.ok();
}

void ReplicaDirectory::schedule_admission(SessionId id) {
  Session& session = sessions_.at(id);
  if (session.awaits_replica_state || !session.report) return;
  const NodeId node_id = session.hello.node_id;
  if (const std::vector<NodeConfig>& nodes = keeper_.get_state().membership.nodes;
      node_id < nodes.size()) {
    const std::vector<ReplicaConfig>& replicas = nodes[node_id].replicas;
    const size_t index =
        std::ranges::find(replicas, session.registration->address, &ReplicaConfig::address) -
        replicas.begin();
    if (index < replicas.size()) {
      // The registration may be a delayed one of a dead process, or on an abandoned connection.
      if (session.report->generation.process == 0 && is_attached(node_id, index) &&
          !session.has_answered_probe && is_rule_enabled(SafetyRule::kLiveRegistration)) {
        return session.channel.send(SubscriptionProbe{});
      }
      assign_generation(id, index);
    }
  }
  // The replica will not be attached, but may be the last witness of a durable update.
  const std::string& address = session.registration->address;
  if (node_id < supervisors_.size() && session.generation.process == 0 &&
      !session.awaits_generation &&
      (supervisors_[node_id].find_replica(address) ||
       find_former_replica(keeper_.get_state().membership, node_id, address)) &&
      supervisors_[node_id].record_persisted_lsn(*session.report)) {
    detector_.store_persisted_lsn(node_id);
    if (detector_.has_confirmed_loss(node_id)) supervisors_[node_id].run_election_step();
  }
  // A deposed leader must not give a restarted replica an old ballot (S14).
  keeper_.run_when_stored([this, id] { admit_session(id); });
}

void ReplicaDirectory::assign_generation(SessionId id, size_t replica_index) {
  Session& session = sessions_.at(id);
  const Report& report = *session.report;
  const NodeId node_id = session.hello.node_id;
  const NodeSupervisor* supervisor =
      node_id < supervisors_.size() ? &supervisors_[node_id] : nullptr;
  const Generation known = get_generation(node_id, replica_index, keeper_);
  // A quorum that has not known this voter may have counted an earlier process in its place.
  const bool is_unknown_voter =
      is_voter(report.status) && supervisor != nullptr && supervisor->is_state_confirmed() &&
      known.process != 0 && report.generation.process != known.process && report.generation > known;
  close_superseded_sessions(id, report);
  const Generation latest = get_generation(node_id, replica_index, keeper_);
  const bool has_rival = is_attached(node_id, replica_index);
  const ReplicaAdmission admission =
      choose_admission(latest, report, has_rival,
                       supervisor != nullptr ? detector_.get_watermark(node_id, replica_index) : 0);
  if (is_unknown_voter || admission == ReplicaAdmission::kSuperseded) return;
  if (admission == ReplicaAdmission::kLatestProcess) {
    session.generation = latest;
    return;
  }
  const bool is_new_directory = admission == ReplicaAdmission::kNewDirectory;
  if (is_new_directory && supervisor != nullptr) {
    Session* rival =
        has_rival ? &sessions_.at(attached_sessions_.at({node_id, replica_index})) : nullptr;
    const bool displaces_process = has_rival && !rival->awaits_generation;
    // A paused replica stays attached for seconds, but misses a new round. The attachment starts
    // one. A process that would displace another is not attached, and registers again.
    const uint64_t required_round =
        displaces_process ? start_displacement_round(*rival, report.process_id) : round_ + 1;
    if (!supervisor->may_supersede_directory(replica_index, session.registration->address,
                                             required_round)) {
      session.awaits_generation = !displaces_process;
      return;
    }
  }
  session.generation = issue_generation(node_id, replica_index, report, is_new_directory, keeper_);
}

uint64_t ReplicaDirectory::start_displacement_round(Session& rival, uint64_t process_id) {
  if (std::exchange(rival.displacing_process_id, process_id) != process_id) {
    rival.displacement_round = ++round_;
    supervisors_[rival.hello.node_id].send_ballots();
  }
  return rival.displacement_round;
}

void ReplicaDirectory::issue_awaited_generation(NodeId node_id, size_t replica_index,
                                                const Report& report) {
  const SessionId id = attached_sessions_.at({node_id, replica_index});
  Session& session = sessions_.at(id);
  if (!std::exchange(session.awaits_generation, false)) return;
  session.generation =
      issue_generation(node_id, replica_index, report, /*is_new_directory=*/true, keeper_);
  keeper_.run_when_stored([=, this] {
    const auto found = sessions_.find(id);
    if (found == sessions_.end()) return;
    supervisors_[node_id].set_generation(replica_index, found->second.generation);
    supervisors_[node_id].send_ballots();
    supervisors_[node_id].request_reports();
  });
}

bool ReplicaDirectory::is_superseded(const Session& session, size_t replica_index) const {
  if (session.awaits_generation) return false;
  return session.generation != get_generation(session.hello.node_id, replica_index, keeper_) ||
         session.generation.process == 0;
}

void ReplicaDirectory::close_superseded_sessions(SessionId id, const Report& report) {
  const NodeId node_id = sessions_.at(id).hello.node_id;
  if (!adopt_generations(node_id, report, keeper_)) return;
  keeper_.run_when_stored([this, node_id] {
    if (node_id < supervisors_.size()) supervisors_[node_id].send_ballots();
  });
  for (size_t index = 0; index < kMaxReplicaCount; ++index) {
    const auto found = attached_sessions_.find({node_id, index});
    if (found != attached_sessions_.end() && found->second != id &&
        is_superseded(sessions_.at(found->second), index)) {
      close_session(found->second);
    }
  }
}

void ReplicaDirectory::admit_session(SessionId id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end() || found->second.replica_index) return;
  const Session& session = found->second;
  const Hello& hello = session.hello;
  const bool was_adopting = is_adopting_state();
  const std::optional<size_t> replica_index =
      hello.node_id < supervisors_.size()
          ? supervisors_[hello.node_id].find_replica(session.registration->address)
          : std::nullopt;
  if (replica_index && observer_.is_node_addition_synced(hello.node_id)) {
    attach_session(id, *replica_index);
    observer_.handle_membership_sync();
  } else {
    if (is_planned(session) && session.report->status.is_intact) {
      observer_.handle_planned_replica(session.registration->address);
    }
    refuse_session(id);
  }
  if (adoption_timer_.is_pending() && has_enough_reports()) adoption_timer_.cancel();
  if (was_adopting && !is_adopting_state()) run_election_steps();
}

void ReplicaDirectory::attach_session(SessionId id, size_t replica_index) {
  Session& session = sessions_.at(id);
  const std::pair key(session.hello.node_id, replica_index);
  if (is_superseded(session, replica_index)) {
    if (session.report->generation.process != 0) session.channel.send(Superseded{});
    return close_session(id);
  }
  if (const auto found = attached_sessions_.find(key); found != attached_sessions_.end()) {
    // A process has abandoned its older connection. One without a generation displaces none with
    // it.
    const Session& rival = sessions_.at(found->second);
    if (!is_superseded(rival, replica_index) &&
        (rival.awaits_generation == session.awaits_generation ? found->second > id
                                                              : session.awaits_generation)) {
      return close_session(id);
    }
    close_session(found->second);
  }
  attached_sessions_[key] = id;
  session.replica_index = replica_index;

  const ClusterState& state = keeper_.get_stored_state();
  send_failure_entries(session.channel.get_connection(), state.failure_log,
                       session.hello.failure_log);
  if (session.registration->membership_digest != get_membership_digest()) {
    session.channel.send(state.membership);
  }
  NodeSupervisor& supervisor = supervisors_[session.hello.node_id];
  round_ += session.report->awaits_confirmation;
  supervisor.attach_replica(replica_index, session.generation, session.channel);
  supervisor.handle_membership_sync(replica_index, session.synced_membership_version);
  supervisor.handle_report(replica_index, *std::exchange(session.report, std::nullopt));
  session.poll_peer_id = get_client_poller().add_peer(session.channel);
  if (attached_sessions_.size() == 1) get_client_poller().start_reconnection_period();
}

bool ReplicaDirectory::is_planned(const Session& session) const {
  const NodeConfig* node =
      find_present_or_planned_node(keeper_.get_state().membership, session.hello.node_id);
  return node != nullptr && std::ranges::count(node->replicas, session.registration->address,
                                               &ReplicaConfig::address) != 0;
}

void ReplicaDirectory::refuse_session(SessionId id) {
  Session& session = sessions_.at(id);
  const NodeId node_id = session.hello.node_id;
  const Membership& membership = keeper_.get_stored_state().membership;
  const std::optional<uint32_t> former_index =
      find_former_replica(membership, node_id, session.registration->address);
  const bool is_undecided =
      former_index && !supervisors_[node_id].is_replacement_decided(*former_index);
  if (is_undecided) supervisors_[node_id].withdraw_expired_replacement(*former_index);
  // The replica may belong to a membership that this manager is yet to adopt.
  const StatusCode code = find_unconfirmed_node() || is_planned(session) || is_undecided
                              ? StatusCode::kUnavailable
                              : StatusCode::kNotFound;
  // The replica stores its removal, which managers that lose their state then learn from it.
  if (former_index && !is_undecided) session.channel.send(membership);
  send_refusal(session.channel.get_connection(),
               make_error(code, "the replica is not a member of the cluster: node_id={} address={}",
                          session.hello.node_id, session.registration->address));
  close_session(id);
}

void ReplicaDirectory::close_session(SessionId id) {
  const NodeId node_id = sessions_.at(id).hello.node_id;
  const std::optional<size_t> replica_index = sessions_.at(id).replica_index;
  const bool is_member =
      replica_index &&
      supervisors_[node_id].find_replica(sessions_.at(id).registration->address) == replica_index;
  get_client_poller().remove_peer(sessions_.at(id).poll_peer_id);
  sessions_.erase(id);
  if (replica_index) {
    attached_sessions_.erase({node_id, *replica_index});
    supervisors_[node_id].detach_replica(*replica_index, is_member);
  }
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
  update_trusted_voters();
  sweep_timer_.start_after(options_.replica_timeout / 2, [this] { close_silent_sessions(); });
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
  // The refusal follows at the next registration, once the replacement is decided.
  for (const SessionId id : replaced_ids) close_session(id);
  add_supervisors();
  if (change.membership || !change.failure_entries.entries.empty()) witnesses_.update_nodes();
  if (!change.ballots) return;
  for (NodeSupervisor& supervisor : supervisors_) supervisor.handle_stored_ballot();
}

uint64_t ReplicaDirectory::poll_persisted_lsn(NodeId node_id, Task on_done) {
  next_poll_.node_ids.push_back(node_id);
  schedule_poll(std::move(on_done));
  return poll_id_ + 1;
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
  for (const NodeId node_id : witnesses_.list_polled_nodes()) {
    if (std::ranges::count(next_poll_.node_ids, node_id) == 0)
      next_poll_.node_ids.push_back(node_id);
  }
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
    detector_.raise_durable_vote_lsn(known.node_id, known.durable_vote_lsn);
    if (detector_.has_confirmed_loss(known.node_id))
      supervisors_[known.node_id].run_election_step();
  }
  return true;
}

bool ReplicaDirectory::handle_message(SessionId /*id*/, const DataLossReport& report) {
  return raise_persisted_lsns(report.known_lsns);
}

bool ReplicaDirectory::handle_message(SessionId /*id*/, const DataLossClaim& claim) {
  // A malformed claim is not the replica's fault.
  detector_.verify_claim(claim);
  return true;
}

bool ReplicaDirectory::handle_message(SessionId id, const RelayState& state) {
  get_client_poller().record_relay_state(sessions_.at(id).poll_peer_id, state);
  return true;
}

bool ReplicaDirectory::handle_message(SessionId id, const ProofReply& reply) {
  detector_.record_proof_reply(reply);
  get_client_poller().record_reply(sessions_.at(id).poll_peer_id, reply);
  return true;
}

bool ReplicaDirectory::handle_message(SessionId id, const PollReply& reply) {
  if (!raise_persisted_lsns(reply.known_lsns)) return false;
  if (const Session& session = sessions_.at(id);
      session.replica_index && reply.poll_id <= poll_id_) {
    witnesses_.record_answer(session.hello.node_id, *session.replica_index, reply.poll_id);
  }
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
