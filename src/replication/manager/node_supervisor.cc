#include "manager/node_supervisor.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/quorum.h"
#include "manager/abandoned_records.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

// Repeated elections slow down by up to this factor, so that they cannot use up the ballots.
constexpr int kMaxElectionTimeoutFactor = 16;
// After this many elections without a failure entry, each one waits for the previous timeout.
constexpr uint32_t kMaxImmediateElectionCount = 4;
constexpr int kMaxFailbackDelayFactor = 128;
// A failback has succeeded once the preferred replica serves this many failback delays after it.
constexpr int kStableTermFactor = 12;
// A replica that reaches the manager reports more often than this.
constexpr Duration kMaxReportAge = 1500ms;
// The absent replicas and managers of a forced recovery may know higher ballots.
constexpr Ballot kForcedBallotSkip = 4096;
// For disks that seem current. Only a lost or reverted disk can hide an earlier forced recovery,
// so the later recovery usually gets the higher ballot.
constexpr Ballot kIntactBallotSkip = 1024;
constexpr char kDivergedProblem[] =
    "may hold a diverged history (if no majority agrees, keep one directory and empty the others)";
// A follower that has not synced a record this long after a majority is not current.
constexpr Duration kMaxFollowerLag = 1s;

bool is_following(const ReplicaStatus& status) {
  return status.role == ReplicaRole::kFollower && status.has_primary && is_current(status);
}

// One of that many copies has every persisted record, unless a disk is reverted.
bool has_blocking_copies(std::span<const ReplicaStatus> statuses) {
  return static_cast<size_t>(std::ranges::count_if(statuses, has_usable_copy)) >=
         get_blocking_count(statuses.size());
}

// With kRevocations the log may lack persisted records, and the nodes undo their dependents. A node
// that has seen such a record persisted cannot, so its evidence must precede the choice of `scope`.
bool needs_all_nodes(const ForceRecovery& request, AcceptanceScope scope) {
  return scope == AcceptanceScope::kRevocations && !request.ignores_absent_nodes;
}

void move_statistics(ReplicaStatus& source, ReplicaStatus& destination) {
  destination.lock_count = source.lock_count;
  destination.statistics = std::move(source.statistics);
  destination.histograms = std::move(source.histograms);
  destination.contention = std::move(source.contention);
}

}  // namespace

NodeSupervisor::NodeSupervisor(NodeId node_id, const ManagerOptions& options, Scheduler& scheduler,
                               StateKeeper& keeper, OldDiskDetector& detector, Host& host,
                               bool may_be_old)
    : node_id_(node_id),
      options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      detector_(detector),
      host_(host),
      replicas_(get_config().replicas.size()),
      announced_ballot_(get_stored_ballot()),
      may_be_old_(may_be_old && is_rule_enabled(SafetyRule::kBallotConfirmation)),
      lag_sample_time_(scheduler.get_time()),
      election_timer_(scheduler),
      failback_timer_(scheduler) {}

const NodeConfig& NodeSupervisor::get_config() const {
  return keeper_.get_stored_state().membership.nodes[node_id_];
}

Ballot NodeSupervisor::get_stored_ballot() const {
  return keeper_.get_stored_state().ballots[node_id_].ballot;
}

Ballot NodeSupervisor::get_entry_ballot() const {
  const FailureEntry* entry = keeper_.get_state().failure_log.find_latest_entry(node_id_);
  return entry != nullptr ? entry->ballot : 0;
}

// Replicas that fail `predicate` are kDown in the result.
template <typename Predicate>
std::vector<ReplicaStatus> NodeSupervisor::select_statuses(Predicate predicate) const {
  std::vector<ReplicaStatus> statuses;
  statuses.reserve(replicas_.size());
  const std::vector<const Report*> reports = list_reports();
  for (const ReplicaView& replica : replicas_) {
    ReplicaStatus& status =
        statuses.emplace_back(predicate(replica) ? replica.report.status : ReplicaStatus{});
    if (status.role != ReplicaRole::kDown && is_history_in_doubt(replica.report, reports)) {
      status.role = ReplicaRole::kRecovering;
      status.is_intact = status.is_serving = status.has_primary = false;
      status.problem = kDivergedProblem;
    }
    if (get_entry_ballot() != 0 && !(forced_recovery_ && forced_recovery_->request.is_node_lost)) {
      discount_blank_copy(status);
    }
  }
  return statuses;
}

std::vector<ReplicaStatus> NodeSupervisor::get_fenced_statuses() const {
  return select_statuses([this](const ReplicaView& replica) { return is_fenced(replica); });
}

std::optional<size_t> NodeSupervisor::find_replica(const std::string& address) const {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (get_config().replicas[index].address == address) return index;
  }
  return std::nullopt;
}

std::optional<size_t> NodeSupervisor::find_primary() const {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const ReplicaStatus& status = replicas_[index].report.status;
    if (status.role == ReplicaRole::kPrimary && status.ballot == get_stored_ballot()) return index;
  }
  return std::nullopt;
}

void NodeSupervisor::attach_replica(size_t index, MessageChannel& channel) {
  replicas_[index] = {&channel};
  last_attach_time_ = scheduler_.get_time();
  reset_consultation();
}

void NodeSupervisor::detach_replica(size_t index, bool is_member) {
  const bool may_reconnect = is_member && !replicas_[index].report.status.is_stopping;
  replicas_[index] = {};
  if (may_reconnect) {
    replicas_[index].reconnect_deadline = scheduler_.get_time() + options_.reconnect_timeout;
  }
  if (promoted_index_ == index) promoted_index_.reset();
  detector_.store_persisted_lsn(node_id_);
  detector_.record_presence(node_id_, has_reporting_quorum());
  advance();
}

void NodeSupervisor::handle_report(size_t index, const Report& report) {
  ReplicaView& replica = replicas_[index];
  ReplicaStatus old_status = std::exchange(replica.report, report).status;
  // Only the answer to a Poll has statistics, and other reports may follow it before the poll ends.
  if (report.status.statistics.empty()) move_statistics(old_status, replica.report.status);
  replica.is_unresponsive = false;
  replica.report_time = scheduler_.get_time();
  if (index == 0) update_failback_count(report.status);
  detect_lag(replica.report.status);
  send_ballot(index);
  record_persisted_lsn(report);
  detector_.record_presence(node_id_, has_reporting_quorum());
  if (old_status.is_serving && !report.status.is_serving) {
    finished_ballot_ = old_status.ballot;
    reset_consultation();
  }
  if (report.status.ballot > keeper_.get_state().ballots[node_id_].ballot) {
    keeper_.modify_state().ballots[node_id_].ballot = std::min(report.status.ballot, kMaxBallot);
  }
  if (has_reporting_quorum()) confirm_state();
  if (!is_ballot_confirmed_ && find_attached_quorum() != QuorumKind::kNone) confirm_ballot();
  if (report.status.is_serving &&
      report.status.ballot == keeper_.get_state().ballots[node_id_].ballot) {
    // A log shrinks only with the memory of its process. The election then checks every copy.
    if (report.status.last_lsn < primary_persisted_lsn_) start_election();
    primary_persisted_lsn_ = std::max(primary_persisted_lsn_, report.status.persisted_lsn);
    heartbeat_lsns_[index] = std::max(heartbeat_lsns_[index], report.heartbeat_lsn);
    if (get_lsn_ballot(report.status.persisted_lsn) == report.status.ballot) {
      reported_lsns_[index] = report.status.persisted_lsn;
    }
    if (report.is_memory_reverted) {
      detector_.record_reverted_ballot(node_id_, report.status.ballot,
                                       RevertEvidence::kRevertedMemory);
    }
  }
  advance();
}

void NodeSupervisor::record_persisted_lsn(const Report& report) {
  const FailureLog& failure_log = keeper_.get_state().failure_log;
  const Lsn lsn = report.status.persisted_lsn;
  // A replica keeps the persisted LSN of a diverged log that the forced primary has replaced.
  if (failure_log.get_reused_ballot(node_id_) != 0 && failure_log.is_ambiguous(node_id_, lsn) &&
      is_loss_accepted(failure_log, node_id_, lsn) && lsn > report.end_lsn) {
    return;
  }
  detector_.raise_persisted_lsn(node_id_, lsn, report.terms.empty() ? 0 : report.terms.back().id);
}

// A follower behind a slow link cannot know what it lacks.
void NodeSupervisor::detect_lag(ReplicaStatus& status) {
  if (status.is_serving && scheduler_.get_time() - lag_sample_time_ >= kMaxFollowerLag) {
    previous_lag_sample_lsn_ = std::exchange(lag_sample_lsn_, status.persisted_lsn);
    lag_sample_time_ = scheduler_.get_time();
  }
  if (!is_following(status) || status.synced_lsn >= previous_lag_sample_lsn_) return;
  status.is_catching_up = true;
  if (status.problem.empty()) status.problem = "lagging behind the primary";
}

void NodeSupervisor::request_reports() {
  for (ReplicaView& replica : replicas_) {
    if (replica.channel != nullptr && !replica.report.status.is_stopping)
      replica.channel->send(Poll{});
  }
}

void NodeSupervisor::confirm_state() {
  if (is_state_confirmed_ || std::exchange(is_confirming_state_, true)) return;
  keeper_.run_when_stored([this] {
    is_state_confirmed_ = true;
    host_.handle_node_confirmation();
  });
}

// Until then a restarted replica follows nobody. With an old ballot from this manager, it could
// give a deposed primary a majority (S14), so this needs the same quorum as an election.
void NodeSupervisor::confirm_ballot() {
  if (is_ballot_confirmed_ || std::exchange(is_confirming_ballot_, true)) return;
  keeper_.run_when_stored([this] {
    is_ballot_confirmed_ = true;
    announce_ballot();
  });
}

void NodeSupervisor::announce_ballot() {
  announced_ballot_ = get_stored_ballot();
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (replicas_[index].channel != nullptr) send_ballot(index);
  }
}

void NodeSupervisor::send_ballot(size_t index) {
  const ReplicaView& replica = replicas_[index];
  replica.channel->send(CurrentBallot{announced_ballot_, is_ballot_confirmed_,
                                      is_outvoted(replica.report, list_reports()),
                                      heartbeat_lsns_[index], reported_lsns_[index]});
}

bool NodeSupervisor::is_hand_over_requested() const {
  const std::optional<size_t> index = find_primary();
  if (index && scheduler_.get_time() - replicas_[*index].report_time < kMaxReportAge) {
    const Report& primary = replicas_[*index].report;
    if (primary.requests_hand_over) {
      return std::ranges::any_of(
          replicas_, [](const ReplicaView& view) { return view.report.reaches_follower_majority; });
    }
    if (!primary.status.declines_promotion || primary.status.is_stopping) return false;
    // Its disk is bad, and it does not count the followers that it cannot reach as successors.
    size_t healthy_count = 0;
    bool has_unreachable_follower = false;
    for (const ReplicaView& view : replicas_) {
      if (!is_voter(view.report.status) || view.report.status.declines_promotion) continue;
      ++healthy_count;
      has_unreachable_follower |= !view.report.status.has_primary;
    }
    return primary.status.is_serving && has_unreachable_follower &&
           healthy_count >= get_majority_count(replicas_.size());
  }
  return !host_.is_adopting_state() && std::ranges::any_of(replicas_, [&](const ReplicaView& view) {
    return view.report.requests_hand_over && view.report.status.has_primary &&
           view.report.status.ballot == get_stored_ballot();
  });
}

void NodeSupervisor::request_hand_over() {
  const Ballot ballot = keeper_.get_state().ballots[node_id_].ballot;
  if (ballot != announced_ballot_ || ballot == open_ballot_) return;
  // A replica stays attached for seconds after its link has broken.
  if (!quorum_poll_timer_.is_pending()) {
    quorum_poll_time_ = scheduler_.get_time();
    quorum_poll_timer_.start_after(options_.poll_timeout, [this] { advance(); });
    return request_reports();
  }
  const auto has_answered = [this](const ReplicaView& replica) {
    return replica.report_time > quorum_poll_time_;
  };
  if (find_quorum(select_statuses(has_answered), false) == QuorumKind::kNone) return;
  start_election();
  hand_over_ballot_ = open_ballot_;
}

void NodeSupervisor::handle_stored_ballot() {
  if (announced_ballot_ == get_stored_ballot()) return;
  if (hand_over_ballot_ == get_stored_ballot() && suspect_index_) {
    // The new ballot would end the primary's connections before its followers have the whole log.
    const ReplicaView& primary = replicas_[*suspect_index_];
    if (primary.channel != nullptr && !has_lost_primary()) {
      if (resignation_timer_.is_pending()) return;
      primary.channel->send(HandOver{announced_ballot_});
      return resignation_timer_.start_after(options_.poll_timeout, [this] {
        hand_over_ballot_ = 0;
        handle_stored_ballot();
      });
    }
    if (primary.report.status.role != ReplicaRole::kPrimary) suspect_index_.reset();
  }
  resignation_timer_.cancel();
  announce_ballot();
  advance();
}

void NodeSupervisor::advance() {
  const Ballot ballot = keeper_.get_state().ballots[node_id_].ballot;
  if (ballot != get_stored_ballot()) return;
  if (ballot != announced_ballot_) return handle_stored_ballot();
  // A majority of voters has all that concerns this node, so it need not wait for other nodes.
  if (host_.is_adopting_state() && find_attached_quorum() != QuorumKind::kVoters) return;
  if (find_first_start_witness()) return;
  if (open_ballot_ != 0 && open_ballot_ == ballot) return finish_election();
  if (has_primary_with_majority() && attempt_count_ <= kMaxImmediateElectionCount) {
    promoted_index_.reset();
    election_timer_.cancel();
  }
  // The new ballot fences that primary, and the election then waits for an operator.
  if (has_old_primary()) {
    forced_recovery_.reset();
    return start_election();
  }
  if (has_lost_primary() && !promoted_index_) {
    // An election that cannot succeed would only fence a primary that may still be alive.
    if (find_attached_quorum() != QuorumKind::kNone) start_election();
    return;
  }
  append_failure_entry();
  if (is_hand_over_requested() && !host_.is_stopping()) return request_hand_over();
  schedule_failback();
}

QuorumKind NodeSupervisor::find_attached_quorum() const {
  return find_quorum(select_statuses([](const ReplicaView&) { return true; }), is_forced());
}

bool NodeSupervisor::is_forced() const {
  if (!forced_recovery_) return false;
  const std::vector<ReplicaStatus> statuses =
      select_statuses([](const ReplicaView&) { return true; });
  const size_t best_index = choose_primary(statuses, QuorumKind::kForced, std::nullopt);
  return replicas_[best_index].report.end_lsn >= forced_recovery_->end_lsn;
}

std::optional<std::string> NodeSupervisor::find_first_start_witness() const {
  const bool is_first_start =
      get_entry_ballot() == 0 && std::ranges::all_of(replicas_, [](const ReplicaView& replica) {
        return replica.report.status.last_lsn == 0;
      });
  if (!is_first_start || !may_be_old_ || is_forced()) return std::nullopt;
  const std::optional<NodeId> witness_id = host_.find_unconfirmed_node();
  return witness_id ? fmt::format("the replicas of node {}", *witness_id)
                    : detector_.find_unmerged_witness();
}

// A peer's answer can arrive after the promotion, and even after the failure entry.
bool NodeSupervisor::has_old_primary() const {
  const std::optional<size_t> index = find_primary();
  if (index && replicas_[*index].report.awaits_failure_entry &&
      get_entry_ballot() < get_stored_ballot()) {
    const Report& report = replicas_[*index].report;
    if (!detector_.find_missing_updates(node_id_, report.end_lsn)) return false;
    const AcceptanceScope scope = lacks_persisted_records(report) ? AcceptanceScope::kDependencies
                                                                  : AcceptanceScope::kWitnesses;
    return keeper_.get_state().failure_log.get_accepted_ballot(node_id_, scope) <
           get_stored_ballot();
  }
  return detector_.has_confirmed_loss(node_id_);
}

// The followers detect a silent primary: the manager's own view of it plays no part.
bool NodeSupervisor::has_lost_primary() const {
  const size_t count = std::count_if(replicas_.begin(), replicas_.end(), [](const auto& replica) {
    return replica.report.status.role != ReplicaRole::kDown && !replica.report.status.has_primary;
  });
  return count >= get_majority_count(replicas_.size());
}

// The old primary may still claim its role, because its next report can be late.
bool NodeSupervisor::has_primary_with_majority() const {
  const size_t count = std::count_if(replicas_.begin(), replicas_.end(), [&](const auto& replica) {
    return replica.report.status.has_primary && replica.report.status.ballot == get_stored_ballot();
  });
  return count >= get_majority_count(replicas_.size());
}

template <typename Predicate>
bool NodeSupervisor::has_quorum_among(Predicate predicate) const {
  size_t attached_count = 0;
  size_t voter_count = 0;
  for (const ReplicaView& replica : replicas_) {
    if (!predicate(replica)) continue;
    attached_count += replica.channel != nullptr;
    voter_count += is_voter(replica.report.status);
  }
  return attached_count == replicas_.size() || voter_count >= get_majority_count(replicas_.size());
}

bool NodeSupervisor::has_reporting_quorum() const {
  return has_quorum_among([](const ReplicaView&) { return true; });
}

void NodeSupervisor::record_answer(size_t index, uint64_t poll_id) {
  replicas_[index].answered_poll_id = std::max(replicas_[index].answered_poll_id, poll_id);
  if (has_quorum_among([&](const ReplicaView& view) { return view.answered_poll_id >= poll_id; })) {
    detector_.record_answer(node_id_, poll_id);
  }
}

std::optional<size_t> NodeSupervisor::find_blank_replica() const {
  const auto has_data = [](const ReplicaView& replica) { return replica.report.end_lsn != 0; };
  if (get_entry_ballot() != 0 || std::ranges::any_of(replicas_, has_data) ||
      keeper_.get_state().failure_log.get_accepted_ballot(node_id_) != 0) {
    return std::nullopt;
  }
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const ReplicaStatus& status = replicas_[index].report.status;
    if (status.synced_lsn == 0 && (status.is_intact || status.role == ReplicaRole::kDown)) {
      return index;
    }
  }
  return std::nullopt;
}

void NodeSupervisor::append_failure_entry() {
  const std::optional<size_t> index = find_primary();
  if (!index || get_entry_ballot() >= get_stored_ballot()) return;
  const Report& report = replicas_[*index].report;
  if (!report.awaits_failure_entry || find_blank_replica()) return;
  const std::string& address = get_config().replicas[*index].address;
  spdlog::info("new primary: node_id={} ballot={} address={} end_lsn={:#x}", node_id_,
               get_stored_ballot(), address, report.end_lsn);
  keeper_.modify_state().failure_log.append_entry(
      {node_id_, get_stored_ballot(), report.end_lsn, address, /*digest=*/0, report.term_id});
  forced_recovery_.reset();
  attempt_count_ = 0;
  std::ranges::fill(failure_counts_, 0);
}

void NodeSupervisor::start_election() {
  if (keeper_.get_state().ballots[node_id_].ballot == kMaxBallot) return;
  suspect_index_ = find_primary();
  grace_start_time_.reset();
  election_timer_.cancel();
  failback_timer_.cancel();
  is_failback_due_ = false;
  open_ballot_ = ++keeper_.modify_state().ballots[node_id_].ballot;
  spdlog::info("election starts: node_id={} ballot={}", node_id_, open_ballot_);
  detector_.store_persisted_lsn(node_id_);
  reset_consultation();
  if (find_attached_quorum() == QuorumKind::kAllPresent) consult_peers();
}

void NodeSupervisor::reset_consultation() {
  consultation_state_ = ConsultationState::kNotStarted;
  ++consultation_id_;
}

WitnessSet NodeSupervisor::get_required_witnesses() const {
  if (is_forced()) return forced_recovery_->witnesses;
  const size_t voter_count = std::ranges::count_if(
      replicas_, [](const ReplicaView& replica) { return is_voter(replica.report.status); });
  return finished_ballot_ != get_entry_ballot() &&
                 voter_count < get_blocking_count(replicas_.size())
             ? WitnessSet::kNodesAndManagers
             : WitnessSet::kNone;
}

bool NodeSupervisor::consult_peers() {
  if (get_entry_ballot() == 0) return true;
  if (consultation_state_ == ConsultationState::kNotStarted) {
    consultation_state_ = ConsultationState::kRunning;
    detector_.consult_peers(node_id_, get_required_witnesses(), [this, id = consultation_id_] {
      if (id != consultation_id_) return;
      consultation_state_ = ConsultationState::kFinished;
      advance();
    });
  }
  return consultation_state_ == ConsultationState::kFinished;
}

bool NodeSupervisor::is_fenced(const ReplicaView& replica) const {
  return replica.report.status.is_fenced && replica.report.status.ballot == open_ballot_;
}

void NodeSupervisor::finish_election() {
  const std::vector<ReplicaStatus> statuses = get_fenced_statuses();
  const QuorumKind quorum = find_quorum(statuses, is_forced());
  if (quorum == QuorumKind::kNone || (!is_forced() && find_missing_updates())) return;
  // Voters have run since they caught up, so an ordinary failover needs no other node (S14).
  if (quorum != QuorumKind::kVoters && !consult_peers()) return;

  bool is_answer_expected = false;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const ReplicaView& replica = replicas_[index];
    is_answer_expected |=
        replica.channel != nullptr && index != suspect_index_ && !is_fenced(replica);
  }
  if (!grace_start_time_) grace_start_time_ = scheduler_.get_time();
  // A preferred replica that always answers late would otherwise cause failbacks without end.
  const bool awaits_preferred_replica =
      failback_count_ > 1 && open_ballot_ == failback_ballot_ && !is_fenced(replicas_[0]);
  const TimePoint grace_deadline =
      *grace_start_time_ +
      (awaits_preferred_replica ? options_.election_timeout : options_.election_grace_period);
  if (is_answer_expected && scheduler_.get_time() < grace_deadline) {
    return election_timer_.start_at(grace_deadline, [this] { advance(); });
  }

  const size_t index = choose_primary(statuses, quorum, suspect_index_, failure_counts_);
  if (is_forced() && !prepare_forced_promotion(index)) return;
  replicas_[index].channel->send(Promote{std::exchange(open_ballot_, 0), statuses[index].last_lsn});
  promoted_index_ = index;
  ++failure_counts_[index];
  if (suspect_index_) ++failure_counts_[*suspect_index_];
  const Duration timeout = double_duration(options_.election_timeout, attempt_count_++,
                                           options_.election_timeout * kMaxElectionTimeoutFactor);
  election_timer_.start_after(timeout, [this] {
    promoted_index_.reset();
    advance();
  });
}

bool NodeSupervisor::prepare_forced_promotion(size_t index) {
  const auto is_candidate = [](const ReplicaView& replica) {
    return !replica.is_unresponsive && has_usable_copy(replica.report.status);
  };
  for (const ReplicaView& replica : replicas_) {
    if (is_candidate(replica) && !is_fenced(replica)) return false;
  }
  const Report& best = replicas_[index].report;
  if (best.end_lsn < forced_recovery_->end_lsn) return false;
  const FailureLog& failure_log = keeper_.get_state().failure_log;
  if (failure_log.get_accepted_ballot(node_id_) < open_ballot_) {
    forced_recovery_->persisted_lsns = list_persisted_lsns(best);
  }
  const Lsn surviving_lsn =
      find_surviving_lsn(failure_log, node_id_, best, forced_recovery_->persisted_lsns);
  if (!check_truncation(index, surviving_lsn).ok()) {
    forced_recovery_.reset();
    return false;
  }
  const AcceptanceScope scope =
      choose_acceptance_scope(forced_recovery_->request, get_fenced_statuses());
  if (needs_all_nodes(forced_recovery_->request, scope) &&
      std::exchange(forced_recovery_->witnesses, WitnessSet::kNodes) != WitnessSet::kNodes) {
    reset_consultation();
    if (!consult_peers()) return false;
  }
  if (!accept_loss(scope)) return false;
  if (surviving_lsn == best.end_lsn) return true;
  // The replica's next report leads to a new ranking.
  forced_recovery_->end_lsn =
      std::min(forced_recovery_->end_lsn, get_lsn_index(surviving_lsn) == 0 ? 0 : surviving_lsn);
  replicas_[index].channel->send(TruncateLog{open_ballot_, best.status.last_lsn, surviving_lsn});
  return false;
}

std::vector<const Report*> NodeSupervisor::list_reports() const {
  std::vector<const Report*> reports;
  reports.reserve(replicas_.size());
  for (const ReplicaView& replica : replicas_) reports.push_back(&replica.report);
  return reports;
}

std::vector<Lsn> NodeSupervisor::list_persisted_lsns(const Report& best) const {
  return {detector_.get_persisted_lsn(node_id_), detector_.get_claimed_lsn(node_id_),
          find_majority_lsn(best, list_reports())};
}

Status NodeSupervisor::check_truncation(size_t index, Lsn surviving_lsn) const {
  const Report& report = replicas_[index].report;
  if (surviving_lsn >= std::min(report.end_lsn, report.consistent_lsn)) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the checkpoint of the best replica holds updates that a failover has aborted; "
                    "empty its directory, or restore a backup: node_id={} address={} "
                    "consistent_lsn={:#x} surviving_lsn={:#x}",
                    node_id_, get_config().replicas[index].address, report.consistent_lsn,
                    surviving_lsn);
}

AcceptanceScope NodeSupervisor::choose_acceptance_scope(
    const ForceRecovery& request, std::span<const ReplicaStatus> statuses) const {
  if (request.has_old_disks || request.is_node_lost) return AcceptanceScope::kDependencies;
  const QuorumKind quorum = find_quorum(statuses, true);
  const bool has_objection = find_missing_updates(statuses, quorum).has_value();
  if (!has_blocking_copies(statuses)) {
    return has_objection ? AcceptanceScope::kDependencies : AcceptanceScope::kRevocations;
  }
  // Open votes may belong to acknowledged updates, and no other objection concerns them.
  return has_objection && lacks_persisted_records(
                              replicas_[choose_primary(statuses, quorum, std::nullopt)].report)
             ? AcceptanceScope::kDependencies
             : AcceptanceScope::kWitnesses;
}

bool NodeSupervisor::lacks_persisted_records(const Report& report) const {
  return has_missing_records(keeper_.get_state().failure_log, node_id_, report,
                             detector_.get_witnessed_lsns(node_id_));
}

bool NodeSupervisor::accept_loss(AcceptanceScope scope) {
  const Ballot ballot = get_stored_ballot();
  if (keeper_.get_state().failure_log.get_accepted_ballot(node_id_, scope) < ballot) {
    spdlog::warn(
        "a data loss is accepted: node_id={} ballot={} aborts_open_votes={} keeps_dependents={}",
        node_id_, ballot, scope >= AcceptanceScope::kRevocations,
        scope >= AcceptanceScope::kDependencies);
    keeper_.modify_state().failure_log.append_entry(
        make_loss_acceptance(node_id_, ballot, scope, get_entry_ballot() + 1));
    keeper_.run_when_stored([this] { advance(); });
  }
  return keeper_.get_stored_state().failure_log.get_accepted_ballot(node_id_, scope) >= ballot;
}

bool NodeSupervisor::can_fail_back() const {
  const std::optional<size_t> index = find_primary();
  // A new primary would start each catch-up again.
  const bool is_any_unready = std::any_of(replicas_.begin(), replicas_.end(), [](const auto& view) {
    return view.report.status.declines_promotion &&
           view.report.status.role != ReplicaRole::kPrimary;
  });
  return !host_.is_stopping() && index && replicas_[*index].report.status.is_serving &&
         !replicas_[*index].report.requests_hand_over && is_following(replicas_[0].report.status) &&
         !is_any_unready;
}

// A replica that works only as a follower wins each failback, and soon loses the role again.
void NodeSupervisor::update_failback_count(const ReplicaStatus& preferred_replica) {
  const bool is_term_stable =
      preferred_replica.is_serving &&
      scheduler_.get_time() - failback_time_ >= kStableTermFactor * options_.failback_delay;
  const bool has_restarted_after_term =
      preferred_replica.role == ReplicaRole::kRecovering && failback_ballot_ < get_stored_ballot();
  if (is_term_stable || has_restarted_after_term) failback_count_ = 0;
}

void NodeSupervisor::schedule_failback() {
  if (!can_fail_back()) {
    is_failback_due_ = false;
    return failback_timer_.cancel();
  }
  if (is_failback_due_) {
    request_hand_over();
    if (hand_over_ballot_ <= announced_ballot_) return;
    ++failback_count_;
    failback_ballot_ = hand_over_ballot_;
    failback_time_ = scheduler_.get_time();
    return;
  }
  if (failback_timer_.is_pending()) return;
  // The second attempt waits for the preferred replica, and further ones back off.
  const Duration delay = double_duration(options_.failback_delay, std::max(failback_count_, 1U) - 1,
                                         options_.failback_delay * kMaxFailbackDelayFactor);
  failback_timer_.start_after(delay, [this] {
    is_failback_due_ = true;
    advance();
  });
}

std::optional<std::string> NodeSupervisor::find_missing_updates() const {
  if (open_ballot_ == 0) return std::nullopt;
  const std::vector<ReplicaStatus> statuses = get_fenced_statuses();
  return find_missing_updates(statuses, find_quorum(statuses, is_forced()));
}

std::optional<std::string> NodeSupervisor::find_missing_updates(
    std::span<const ReplicaStatus> statuses, QuorumKind quorum) const {
  if (quorum == QuorumKind::kNone) return std::nullopt;
  const Report& best = replicas_[choose_primary(statuses, quorum, std::nullopt)].report;
  if (auto reason = detector_.find_missing_updates(node_id_, best.end_lsn)) return reason;
  const Lsn ballot_start_lsn = make_lsn(get_entry_ballot(), 0);
  if (quorum == QuorumKind::kVoters || best.status.last_lsn >= ballot_start_lsn) {
    return std::nullopt;
  }
  return fmt::format("the data directory is old: last_lsn={:#x} persisted_lsn={:#x}",
                     best.status.last_lsn, ballot_start_lsn);
}

std::string NodeSupervisor::describe_missing_replicas(
    std::span<const ReplicaStatus> statuses) const {
  std::vector<std::string> descriptions;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const ReplicaStatus& status = statuses[index];
    if (is_current(status)) continue;
    const char* condition = status.role == ReplicaRole::kDown    ? "is down"
                            : status.problem == kDivergedProblem ? kDivergedProblem
                            : status.is_disk_full                ? "has a full disk"
                            : status.is_intact                   ? "has not caught up"
                                                                 : "has no intact copy";
    descriptions.push_back(
        fmt::format("replica {} {}", get_config().replicas[index].address, condition));
  }
  return absl::StrJoin(descriptions, ", ");
}

Status NodeSupervisor::check_lost_node() const {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const ReplicaStatus& replica = replicas_[index].report.status;
    if (replica.is_blank && has_usable_copy(replica)) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "each replica of a lost node must run on a directory that `minitx format "
                      "--node {0} --lost` has created: node_id={0} address={1} last_lsn={2:#x}",
                      node_id_, get_config().replicas[index].address, replica.last_lsn);
  }
  return {};
}

Status NodeSupervisor::force_recovery(const ForceRecovery& request) {
  if (request.is_node_lost) MINITX_RETURN_IF_ERROR(check_lost_node());
  const NodeStatus status = get_status();
  if (!status.needs_operator && status.claimed_lost_lsn != 0) {
    spdlog::warn("a data loss is accepted: node_id={}", node_id_);
    keeper_.modify_state().failure_log.append_entry(
        make_loss_acceptance(node_id_, get_entry_ballot()));
    return {};
  }
  if (!status.needs_operator) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the node does not need a forced recovery: node_id={}", node_id_);
  }
  const QuorumKind quorum =
      request.is_node_lost ? QuorumKind::kAllPresent : find_quorum(status.replicas, true);
  if (quorum == QuorumKind::kNone) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a forced recovery needs a majority of the replicas running, on empty "
                      "directories if need be, and one intact copy: node_id={}, {}",
                      node_id_, describe_missing_replicas(status.replicas));
  }
  if (has_primary_with_majority()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the running replicas still have a primary: node_id={}", node_id_);
  }
  const size_t best_index = choose_primary(status.replicas, quorum, std::nullopt);
  const Report& best = replicas_[best_index].report;
  const std::vector<Lsn> persisted_lsns = list_persisted_lsns(best);
  MINITX_RETURN_IF_ERROR(check_truncation(
      best_index,
      find_surviving_lsn(keeper_.get_state().failure_log, node_id_, best, persisted_lsns)));
  if (const std::optional<NodeId> absent_id = detector_.find_absent_node(node_id_);
      absent_id && needs_all_nodes(request, choose_acceptance_scope(request, status.replicas))) {
    return make_error(StatusCode::kUnavailable,
                      "fewer than half of the node's disks remain, and an absent node may know of "
                      "durable updates that they lack; start or replace that node's replicas; "
                      "otherwise pass --old-disks if the disks may have lagged, or "
                      "--ignore-absent-nodes if they did not: node_id={} absent_node_id={}",
                      node_id_, *absent_id);
  }
  spdlog::warn("recovery is forced: node_id={}", node_id_);
  forced_recovery_ = {best.end_lsn, request, persisted_lsns};
  const Ballot skip =
      !request.has_old_disks && !request.is_node_lost && has_blocking_copies(status.replicas)
          ? kIntactBallotSkip
          : kForcedBallotSkip;
  Ballot& ballot = keeper_.modify_state().ballots[node_id_].ballot;
  ballot += std::min(skip, (kMaxBallot - ballot) / 2);
  start_election();
  confirm_state();
  confirm_ballot();
  advance();
  return {};
}

NodeStatus NodeSupervisor::get_status() const {
  NodeStatus status{.config = get_config(), .ballot = get_stored_ballot()};
  status.claimed_lost_lsn = detector_.get_claimed_lsn(node_id_);
  status.replicas = select_statuses([](const ReplicaView& view) { return !view.is_unresponsive; });
  for (size_t index = 0; index < replicas_.size(); ++index) {
    status.replicas[index].may_reconnect =
        scheduler_.get_time() < replicas_[index].reconnect_deadline;
    if (!replicas_[index].is_unresponsive) continue;
    status.replicas[index].pid = replicas_[index].report.status.pid;
    status.replicas[index].problem = "connected to the manager, but not answering";
  }
  if (hand_over_ballot_ > announced_ballot_ && suspect_index_) {
    status.replicas[*suspect_index_].is_handing_over = true;
  }
  const std::optional<size_t> primary_index = find_primary();
  const bool is_serving = primary_index && status.replicas[*primary_index].is_serving;
  const size_t follower_count =
      std::count_if(status.replicas.begin(), status.replicas.end(), is_following);
  status.is_available = is_serving && is_current(status.replicas[*primary_index]) &&
                        follower_count + 1 >= get_majority_count(replicas_.size());
  if (status.is_available && status.replicas[*primary_index].is_commit_stalled) {
    status.is_available = false;
    status.wait_reason = kCommitStallReason;
    return status;
  }
  if (status.is_available) return status;

  if (is_serving) {
    status.wait_reason = "the primary has no quorum: " + describe_missing_replicas(status.replicas);
    if (!is_ballot_confirmed_) {
      // The primary may be deposed, and the replicas that knew of that may have lost their disks.
      status.needs_operator =
          find_attached_quorum() == QuorumKind::kNone && !has_primary_with_majority() &&
          (has_lost_primary() || find_quorum(status.replicas, true) != QuorumKind::kNone);
      status.wait_reason +=
          "; since the manager has restarted too, the missing replica must return or be replaced";
    }
  } else if (primary_index && status.replicas[*primary_index].has_primary && !has_lost_primary()) {
    status.wait_reason = "a new primary is waiting for a majority to have its log";
    if (const std::optional<size_t> index = find_blank_replica()) {
      status.wait_reason = fmt::format(
          "the first start waits until replica {} has synced the primary's log; "
          "repair its disk or its link to the primary, or replace it",
          get_config().replicas[*index].address);
    }
  } else if (find_quorum(status.replicas, is_forced()) == QuorumKind::kNone) {
    status.wait_reason = "no quorum: " + describe_missing_replicas(status.replicas);
    status.needs_operator = true;
  } else if (std::optional<std::string> reason = find_missing_updates(); reason && !is_forced()) {
    status.wait_reason = *std::move(reason);
    status.needs_operator = true;
  } else if (host_.is_adopting_state()) {
    status.wait_reason = "the manager is collecting the replicas' state";
  } else if (const std::optional<std::string> first_witness = find_first_start_witness()) {
    status.wait_reason =
        fmt::format("the first start waits for {}, which may know that this node has served before",
                    *first_witness);
    status.needs_operator = true;
  } else if (status.ballot == kMaxBallot && open_ballot_ == 0 && has_lost_primary()) {
    status.wait_reason = fmt::format(
        "the node has used all its ballots; restore a backup into a new cluster: ballot={}",
        status.ballot);
  } else if (open_ballot_ != 0 && consultation_state_ == ConsultationState::kRunning) {
    status.wait_reason = "the manager is asking the other nodes whether the data directory is old";
    const std::optional<std::string> witness = detector_.find_absent_witness(node_id_);
    // Until the replicas are fenced, their logs have not been compared with the known LSN.
    if (witness && get_required_witnesses() != WitnessSet::kNone &&
        find_quorum(get_fenced_statuses(), is_forced()) != QuorumKind::kNone) {
      status.wait_reason = fmt::format(
          "the restart waits for {}, which may know of durable updates that this node lacks",
          *witness);
      status.needs_operator =
          scheduler_.get_time() - last_attach_time_ >= options_.absent_peer_timeout;
    }
  } else {
    status.wait_reason = "an election is in progress";
  }
  return status;
}

}  // namespace minitx
