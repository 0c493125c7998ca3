#include "manager/node_supervisor.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "control/quorum.h"
#include "manager/diverged_logs.h"
#include "manager/election.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

// Repeated elections slow down by up to this factor, so that they cannot use up the ballots.
constexpr int kMaxElectionTimeoutFactor = 16;
// After this many elections without a failure entry, each one waits for the previous timeout.
constexpr uint32_t kMaxImmediateElectionCount = 4;
// A replica that reaches the manager reports more often than this.
constexpr Duration kMaxReportAge = 1500ms;

void move_statistics(ReplicaStatus& source, ReplicaStatus& destination) {
  destination.lock_count = source.lock_count;
  destination.statistics = std::move(source.statistics);
  destination.histograms = std::move(source.histograms);
  destination.contention = std::move(source.contention);
}

}  // namespace

NodeSupervisor::NodeSupervisor(NodeId node_id, const ManagerOptions& options, Scheduler& scheduler,
                               StateKeeper& keeper, OldDiskDetector& detector,
                               WitnessRegistry& witnesses, Host& host, bool is_inherited)
    : node_id_(node_id),
      options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      detector_(detector),
      witnesses_(witnesses),
      host_(host),
      is_inherited_(is_inherited && is_rule_enabled(SafetyRule::kBallotConfirmation)),
      replicas_(get_config().replicas.size()),
      failure_counts_(replicas_.size()),
      announced_ballot_(get_stored_ballot()),
      ballot_confirmation_(is_inherited_ ? Confirmation::kMissing : Confirmation::kStored),
      lag_sample_time_(scheduler.get_time()),
      failback_policy_(options, scheduler, [this] { run_election_step(); }),
      election_timer_(scheduler),
      quorum_poll_timer_(scheduler) {
  for (ReplicaView& replica : replicas_) replica.syncing_time = scheduler.get_time();
  witnesses.add_node(node_id, is_inherited);
  if (!is_inherited_) witnesses.confirm_state(node_id);
  detector.add_node(node_id);
  // The stored LSN stands in for the reports that earlier leaders have received.
  primary_persisted_lsn_ = detector.get_persisted_lsn(node_id);
}

const NodeConfig& NodeSupervisor::get_config() const {
  return keeper_.get_stored_state().membership.nodes[node_id_];
}

Ballot NodeSupervisor::get_stored_ballot() const {
  return keeper_.get_stored_state().ballots[node_id_].ballot;
}

const Exclusion& NodeSupervisor::get_stored_exclusion() const {
  return keeper_.get_stored_state().ballots[node_id_].exclusion;
}

Ballot NodeSupervisor::get_issued_ballot() const {
  return keeper_.get_state().ballots[node_id_].ballot;
}

const NodeSupervisor::OpenBallot* NodeSupervisor::find_open_ballot() const {
  const OpenBallot* open = std::get_if<OpenBallot>(&election_);
  return open != nullptr && open->ballot == get_issued_ballot() ? open : nullptr;
}

std::optional<size_t> NodeSupervisor::find_replica(const std::string& address) const {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (get_config().replicas[index].address == address) return index;
  }
  return std::nullopt;
}

void NodeSupervisor::attach_replica(size_t index, Generation generation, MessageChannel& channel) {
  // A replica in a crash loop must not postpone an election that does not need it.
  const RecoveryEvidence evidence = collect_evidence();
  const bool keeps_polls = evidence.election &&
                           replicas_[index].reconnect_deadline != TimePoint::min() &&
                           find_quorum(evidence, classify_copies(evidence)) != QuorumKind::kNone;
  replicas_[index] = {.channel = &channel,
                      .syncing_time = replicas_[index].syncing_time,
                      .generation = generation,
                      .attach_round = host_.get_round()};
  witnesses_.record_connection(node_id_, index);
  if (keeps_polls) return;
  last_attach_time_ = scheduler_.get_time();
  witnesses_.stop_polling(node_id_);
}

void NodeSupervisor::detach_replica(size_t index, bool is_member) {
  const bool may_reconnect = is_member && !replicas_[index].report.status.is_stopping;
  replicas_[index] = {.syncing_time = replicas_[index].syncing_time};
  if (may_reconnect) {
    replicas_[index].reconnect_deadline = scheduler_.get_time() + options_.reconnect_timeout;
  }
  if (const auto* promotion = std::get_if<Promotion>(&election_);
      promotion != nullptr && promotion->index == index) {
    election_ = {};
  }
  detector_.store_persisted_lsn(node_id_);
  witnesses_.record_testimony(node_id_, index, Testimony::kAbsent);
  run_election_step();
}

void NodeSupervisor::mark_unresponsive(size_t index) {
  replicas_[index].is_unresponsive = true;
  witnesses_.record_testimony(node_id_, index, Testimony::kAbsent);
}

void NodeSupervisor::handle_report(size_t index, const Report& report) {
  ReplicaView& replica = replicas_[index];
  const bool is_first_report = replica.report.status.role == ReplicaRole::kDown;
  ReplicaStatus old_status = std::exchange(replica.report, report).status;
  // Only the answer to a Poll has statistics, and other reports may follow it before the poll ends.
  if (report.status.statistics.empty()) move_statistics(old_status, replica.report.status);
  replica.is_unresponsive = false;
  replica.report_time = scheduler_.get_time();
  if (!report.status.declines_promotion ||
      report.status.synced_lsn >= report.status.persisted_lsn) {
    replica.syncing_time = replica.report_time;
  }
  if (index == 0) failback_policy_.record_preferred_replica(report.status, get_stored_ballot());
  detect_lag(replica.report.status);
  if (is_first_report && report.awaits_confirmation) {
    send_ballots();
  } else {
    send_ballot(index);
  }
  record_lsns(index, old_status);
  record_served_generations(index);
  record_reverted_host(index);
  if ((is_voter(report.status) && !is_voter(old_status)) ||
      (report.status.is_serving && !old_status.is_serving)) {
    host_.handle_service_gain();
  }
  if (report.status.ballot > get_issued_ballot()) {
    keeper_.modify_state().ballots[node_id_].ballot = std::min(report.status.ballot, kMaxBallot);
  }
  const RecoveryEvidence evidence = collect_evidence();
  record_testimony(index, evidence);
  if (has_reporting_quorum()) confirm_state();
  if (ballot_confirmation_ == Confirmation::kMissing && has_election_quorum(evidence)) {
    confirm_ballot();
  }
  record_voter_majority();
  if (is_first_report && report.awaits_confirmation) {
    const bool lacks_quorum = find_primary_index(evidence) && !has_election_quorum(evidence);
    lacks_quorum ? host_.announce_round() : schedule_round_announcement();
  }
  detect_reverted_memory(index);
  record_exclusion();
  update_confirmations();
  run_election_step();
}

void NodeSupervisor::request_reports() {
  for (ReplicaView& replica : replicas_) {
    if (replica.channel != nullptr && !replica.report.status.is_stopping) {
      replica.channel->send(Poll{});
    }
  }
}

bool NodeSupervisor::has_reporting_quorum() const {
  size_t attached_count = 0;
  size_t voter_count = 0;
  for (const ReplicaView& replica : replicas_) {
    attached_count += replica.channel != nullptr;
    voter_count += is_voter(replica.report.status);
  }
  return attached_count == replicas_.size() || is_majority(voter_count, replicas_.size());
}

void NodeSupervisor::confirm_state() {
  if (is_state_confirmed() || std::exchange(is_confirming_state_, true)) return;
  keeper_.run_when_stored([this] {
    witnesses_.confirm_state(node_id_);
    host_.handle_node_confirmation();
  });
}

// Until the confirmation, a restarted replica follows nobody. With an old ballot from this manager,
// it could give a deposed primary a majority (S14), so this needs the quorum of an election (I1).
void NodeSupervisor::confirm_ballot() {
  ballot_confirmation_ = Confirmation::kBeingStored;
  keeper_.run_when_stored([this] {
    ballot_confirmation_ = Confirmation::kStored;
    announce_ballot();
  });
}

void NodeSupervisor::announce_ballot() {
  announced_ballot_ = get_stored_ballot();
  announced_exclusion_ = get_stored_exclusion();
  send_ballots();
}

void NodeSupervisor::send_ballots() {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (replicas_[index].channel != nullptr) send_ballot(index);
  }
}

void NodeSupervisor::send_ballot(size_t index) {
  std::vector<const Report*> reports;
  reports.reserve(replicas_.size());
  for (const ReplicaView& replica : replicas_) reports.push_back(&replica.report);
  const ReplicaView& receiver = replicas_[index];
  receiver.channel->send(CurrentBallot{
      announced_ballot_,
      ballot_confirmation_ == Confirmation::kStored && !receiver.awaits_confirmation(),
      diverges_from_majority(*reports[index], reports), detector_.get_persisted_positions(node_id_),
      get_stored_exclusion(), host_.get_round(), receiver.generation,
      keeper_.get_stored_state().ballots[node_id_].generations,
      replicas_.size() > 1 && is_predecessor_fenced(index, /*round=*/0, /*membership_version=*/0,
                                                    receiver.generation.directory),
      keeper_.get_state().ballots[node_id_].served_generations});
}

void NodeSupervisor::handle_stored_ballot() {
  if (announced_ballot_ == get_stored_ballot()) {
    if (announced_exclusion_ != get_stored_exclusion()) announce_ballot();
    return;
  }
  if (auto* open = std::get_if<OpenBallot>(&election_); open != nullptr &&
                                                        open->ballot == get_stored_ballot() &&
                                                        open->is_hand_over && open->suspect_index) {
    // The new ballot would end the primary's connections before its followers have the whole log.
    const ReplicaView& primary = replicas_[*open->suspect_index];
    if (primary.channel != nullptr && !has_lost_primary(collect_evidence())) {
      if (election_timer_.is_pending()) return;
      primary.channel->send(HandOver{announced_ballot_});
      return election_timer_.start_after(options_.poll_timeout, [this] {
        announce_ballot();
        run_election_step();
      });
    }
    if (primary.report.status.role != ReplicaRole::kPrimary) open->suspect_index.reset();
    election_timer_.cancel();
  }
  announce_ballot();
  run_election_step();
}

void NodeSupervisor::run_election_step() {
  if (get_issued_ballot() != get_stored_ballot()) return;
  if (get_stored_ballot() != announced_ballot_) return handle_stored_ballot();
  const RecoveryEvidence evidence = collect_evidence();
  if (std::holds_alternative<Promotion>(election_) && has_primary_with_majority(evidence) &&
      attempt_count_ <= kMaxImmediateElectionCount) {
    election_ = {};
    election_timer_.cancel();
  }
  const RecoveryPlan plan = plan_recovery(evidence);
  if (const auto* winner = std::get_if<PromoteReplica>(&plan)) {
    return promote_replica(winner->index);
  }
  const std::optional<size_t> primary_index = find_primary_index(evidence);
  const Wait* wait = std::get_if<Wait>(&plan);
  switch (wait != nullptr ? wait->step : RecoveryStep::kNone) {
    case RecoveryStep::kStartElection:
      if (!std::holds_alternative<Promotion>(election_)) start_election();
      return;
    case RecoveryStep::kFencePrimary:
      return start_election();
    case RecoveryStep::kPollWitnesses:
      return poll_witnesses(evidence.entry_ballot);
    case RecoveryStep::kPollClients:
      return witnesses_.get_client_poller().poll_node(node_id_, last_attach_time_,
                                                      [this] { run_election_step(); });
    case RecoveryStep::kAwaitGracePeriod:
      return await_grace_period();
    case RecoveryStep::kAppendFailureEntry:
      return append_failure_entry(*primary_index);
    case RecoveryStep::kNone:
      if (!evidence.election && !has_lost_primary(evidence)) consider_hand_over(primary_index);
  }
}

void NodeSupervisor::start_election() {
  if (get_issued_ballot() == kMaxBallot) return;
  const std::optional<size_t> suspect_index = find_primary_index(collect_evidence());
  election_timer_.cancel();
  failback_policy_.cancel_delay();
  witnesses_.stop_polling(node_id_);
  detector_.store_persisted_lsn(node_id_);
  BallotRecord& record = keeper_.modify_state().ballots[node_id_];
  if (record.ballot != 0 && record.own_ballot == record.ballot) ++record.own_ballot;
  election_ = OpenBallot{++record.ballot, suspect_index};
  spdlog::info("election starts: node_id={} ballot={}", node_id_, record.ballot);
}

bool NodeSupervisor::resume_without(const AddressSet& destroyed_addresses) {
  AddressSet waiver = find_resume_addresses(collect_responsive_evidence(), &destroyed_addresses);
  if (waiver.empty()) return false;
  spdlog::warn("the node resumes without destroyed disks: node_id={} addresses={}", node_id_,
               absl::StrJoin(waiver, ","));
  witnesses_.grant_waiver(node_id_, std::move(waiver));
  find_open_ballot() != nullptr ? run_election_step() : start_election();
  return true;
}

void NodeSupervisor::poll_witnesses(Ballot entry_ballot) {
  detector_.record_restart(node_id_, entry_ballot);
  witnesses_.poll_persisted_lsns(node_id_, [this] { run_election_step(); });
}

TimePoint NodeSupervisor::get_grace_deadline(TimePoint start_time) const {
  const ReplicaStatus& preferred = replicas_[0].report.status;
  const bool is_preferred_late = failback_policy_.awaits_preferred_replica(get_stored_ballot()) &&
                                 !is_fenced_for(preferred, get_stored_ballot());
  return start_time +
         (is_preferred_late ? options_.election_timeout : options_.election_grace_period);
}

void NodeSupervisor::await_grace_period() {
  std::optional<TimePoint>& start_time = std::get<OpenBallot>(election_).grace_start_time;
  if (!start_time) start_time = scheduler_.get_time();
  election_timer_.start_at(get_grace_deadline(*start_time), [this] { run_election_step(); });
}

void NodeSupervisor::promote_replica(size_t index) {
  const auto open = std::get<OpenBallot>(std::exchange(election_, Promotion{index}));
  Promote promotion{open.ballot, replicas_[index].report.status.last_lsn, list_required_positions(),
                    get_stored_exclusion()};
  for (const ReplicaView& replica : replicas_) {
    promotion.report_ages.push_back(scheduler_.get_time() - replica.syncing_time);
  }
  replicas_[index].channel->send(promotion);
  const CopyStates copies = classify_copies(collect_evidence());
  for (size_t other = 0; other < replicas_.size(); ++other) {
    replicas_[other].has_voted |= is_fenced_for(replicas_[other].report.status, open.ballot);
    destroyed_indexes_[other] = copies[other] == CopyState::kDestroyed;
  }
  update_confirmations();
  if (ballot_confirmation_ == Confirmation::kMissing) confirm_ballot();
  witnesses_.stop_polling(node_id_);
  ++failure_counts_[index];
  if (open.suspect_index) ++failure_counts_[*open.suspect_index];
  const Duration timeout = double_duration(options_.election_timeout, attempt_count_++,
                                           options_.election_timeout * kMaxElectionTimeoutFactor);
  election_timer_.start_after(timeout, [this] {
    election_ = {};
    run_election_step();
  });
}

void NodeSupervisor::append_failure_entry(size_t primary_index) {
  const Report& report = replicas_[primary_index].report;
  const std::string& address = get_config().replicas[primary_index].address;
  spdlog::info("new primary: node_id={} ballot={} address={} end_lsn={:#x}", node_id_,
               get_stored_ballot(), address, report.end_lsn);
  ClusterState& state = keeper_.modify_state();
  state.failure_log.append_entry(
      {node_id_, get_stored_ballot(), report.end_lsn, address, /*digest=*/0, report.term_id});
  // Without the confirmation, the report may come from a primary that was deposed long ago.
  if (ballot_confirmation_ != Confirmation::kMissing) {
    state.ballots[node_id_].own_ballot = get_stored_ballot();
  }
  witnesses_.end_waiver(node_id_);
  destroyed_indexes_.reset();
  attempt_count_ = 0;
  std::ranges::fill(failure_counts_, 0);
  // A follower does not report by itself that it has the new primary's log.
  if (report.lacks_image) request_reports();
}

void NodeSupervisor::consider_hand_over(std::optional<size_t> primary_index) {
  if (host_.is_stopping()) return failback_policy_.cancel_delay();
  const bool is_allowed =
      primary_index && allows_optional_hand_over(replicas_[*primary_index].report);
  if (is_hand_over_requested(primary_index)) {
    request_hand_over();
  } else if (is_allowed && has_successor_in_memory(replicas_[*primary_index].report)) {
    if (request_hand_over()) image_hand_over_ballot_ = get_issued_ballot();
  } else if (!is_allowed || !can_fail_back(replicas_[*primary_index].report)) {
    failback_policy_.cancel_delay();
  } else if (failback_policy_.continue_delay() && request_hand_over()) {
    failback_policy_.record_failback(get_issued_ballot());
  }
}

bool NodeSupervisor::is_hand_over_requested(std::optional<size_t> primary_index) const {
  if (primary_index &&
      scheduler_.get_time() - replicas_[*primary_index].report_time < kMaxReportAge) {
    const Report& primary = replicas_[*primary_index].report;
    if (primary.requests_hand_over) {
      return std::ranges::any_of(
          replicas_, [](const ReplicaView& view) { return view.report.reaches_follower_majority; });
    }
    if (!primary.status.declines_promotion || primary.status.is_stopping) return false;
    // The primary's disk is bad, and it does not count unreachable followers as successors.
    size_t healthy_count = 0;
    bool has_unreachable_follower = false;
    for (const ReplicaView& view : replicas_) {
      if (!is_voter(view.report.status) || view.report.status.declines_promotion) continue;
      ++healthy_count;
      has_unreachable_follower |= !view.report.status.has_primary;
    }
    return primary.status.is_serving && has_unreachable_follower &&
           is_majority(healthy_count, replicas_.size());
  }
  return !host_.is_adopting_state() && std::ranges::any_of(replicas_, [&](const ReplicaView& view) {
    return view.report.requests_hand_over && view.report.status.has_primary &&
           view.report.status.ballot == get_stored_ballot();
  });
}

// A replica without its image wins an election if it has the longest log. Once a follower has that
// log too, a second election is much faster than the load.
bool NodeSupervisor::has_successor_in_memory(const Report& primary) const {
  const Ballot ballot = primary.status.ballot;
  const auto is_successor = [ballot](const ReplicaView& view) {
    const ReplicaStatus& status = view.report.status;
    return is_following(status) && get_lsn_ballot(status.last_lsn) == ballot &&
           !status.declines_promotion && !view.report.lacks_image;
  };
  return primary.lacks_image && ballot != image_hand_over_ballot_ &&
         std::ranges::any_of(replicas_, is_successor);
}

// From the resignation until the failure entry, the node serves only if the managers keep a leader.
bool NodeSupervisor::allows_optional_hand_over(const Report& primary) const {
  return primary.status.is_serving && witnesses_.can_lose_manager(primary.answering_manager_count);
}

bool NodeSupervisor::can_fail_back(const Report& primary) const {
  // A new primary would start each catch-up again.
  const bool is_any_unready = std::ranges::any_of(replicas_, [](const ReplicaView& view) {
    return view.report.status.declines_promotion &&
           view.report.status.role != ReplicaRole::kPrimary;
  });
  return !primary.requests_hand_over && is_following(replicas_[0].report.status) && !is_any_unready;
}

bool NodeSupervisor::request_hand_over() {
  if (get_issued_ballot() != announced_ballot_ || announced_ballot_ == kMaxBallot ||
      find_open_ballot() != nullptr) {
    return false;
  }
  // A replica stays attached for seconds after its link has broken.
  if (!quorum_poll_timer_.is_pending()) {
    quorum_poll_time_ = scheduler_.get_time();
    quorum_poll_timer_.start_after(options_.poll_timeout, [this] { run_election_step(); });
    request_reports();
    return false;
  }
  const auto has_answered = [this](const ReplicaView& replica) {
    return replica.report_time > quorum_poll_time_;
  };
  if (!has_election_quorum(collect_evidence(has_answered))) return false;
  start_election();
  std::get<OpenBallot>(election_).is_hand_over = true;
  return true;
}

}  // namespace minitx
