// The part of ReplicaCore that answers the manager and describes the replica.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/former_addresses.h"
#include "control/membership_messages.h"
#include "control/repair_problem.h"
#include "protocol/data_loss.h"
#include "protocol/node_links.h"
#include "replica/replica_core.h"

namespace minitx {
namespace {

// The default timeout of a minitransaction.
constexpr Duration kMaxDurabilityLag = 10s;

// Returns the last record of `log` that does not start a ballot, or 0.
Lsn find_end_lsn(const Log& log) {
  const std::vector<Lsn>& ends = log.get_ballot_ends();
  const auto found =
      std::find_if(ends.rbegin(), ends.rend(), [](Lsn lsn) { return get_lsn_index(lsn) != 0; });
  return found == ends.rend() ? 0 : *found;
}

bool lacks_image(LocalCopy& copy, const ReplicaOptions& options) {
  return copy.get_storage().get_statistics().unloaded_bytes > options.max_primary_unloaded_bytes;
}

KnownLsn get_known_lsn(const NodeState& state, NodeId node_id) {
  const std::map<NodeId, Lsn>& losses = state.get_durability().get_data_losses();
  const auto loss = losses.find(node_id);
  return {node_id, loss != losses.end() ? loss->second : state.get_known_persisted_lsn(node_id),
          state.find_durable_vote_lsn(node_id)};
}

}  // namespace

void ReplicaCore::send_registration(MessageChannel& channel, std::optional<size_t> target_index) {
  ++registration_count_;
  round_ = 0;
  merge_logged_failures();
  Hello hello =
      create_hello(target_index ? ConnectionPurpose::kRelayedControl : ConnectionPurpose::kControl);
  if (manager_.has_tried_all_managers()) hello.sender_id = kLeaderlessSenderId;
  if (target_index) hello.sender_id = *target_index;
  channel.send(hello);
  channel.send(Registration{address_,
                            membership_.version == 0 ? 0 : compute_membership_digest(membership_),
                            copy_.is_loaded() ? copy_.get_storage().get_image().get_size() : 0,
                            membership_file_.get_backup_id()});
  channel.send(MembershipSynced{synced_membership_version_});
  manager_epoch_ = failure_log_.get_epoch();
}

void ReplicaCore::send_report(MessageChannel& channel) {
  send_new_failure_entries(channel);
  record_and_send_report(channel, create_report());
}

void ReplicaCore::record_and_send_report(MessageChannel& channel, Report report) {
  copy_.get_fork_detector().add_positions(report);
  channel.send(report);
}

// The log may have gained entries from the primary or from other nodes. A manager that lacked an
// entry of this node would let others skip it, and so miss a loss.
void ReplicaCore::send_new_failure_entries(MessageChannel& channel) {
  merge_logged_failures();
  if (manager_epoch_ == failure_log_.get_epoch()) return;
  channel.send(copy_entries_after(failure_log_, manager_epoch_));
  manager_epoch_ = failure_log_.get_epoch();
}

bool ReplicaCore::handle_manager_message(ByteView message) {
  return dispatch_message<CurrentBallot, FailureEntries, Poll, Promote, HandOver, Membership,
                          ExitPermission, CatchUpProgress, GetReplicaState, GetReplicaMembership,
                          ProofRequest, Superseded, SubscriptionProbe, Refusal>(
      message, [this](const auto& decoded) { return handle_message(decoded); });
}

bool ReplicaCore::handle_message(const CurrentBallot& current) {
  if (current.ballot > kMaxBallot) return false;
  raise_ballot(current.ballot);
  diverges_from_majority_ = current.diverges_from_majority;
  if (copy_.is_loaded()) {
    ForkDetector& detector = copy_.get_fork_detector();
    const Lsn old_conflict_lsn = detector.get_conflict_lsn();
    detector.check_persisted_positions(current.persisted_positions, follower_.is_voter());
    if (detector.get_conflict_lsn() != old_conflict_lsn) {
      step_down();
      manager_.schedule_report();
    }
  }
  update_own_generation(current);
  membership_file_.raise_served_generations(current.served_generations);
  const bool has_new_generation = merge_generations(current.generations, generations_);
  if (has_new_generation && copy_.has_foreign_files()) manager_.schedule_report();
  if (get_directory_generations() != synced_generations_) store_membership();
  if (round_ != current.round || known_exclusion_ != current.stored_exclusion) {
    manager_.schedule_report();
  }
  round_ = current.round;
  known_exclusion_ = current.stored_exclusion;
  has_current_ballot_ = has_current_ballot_ || current.is_confirmed;
  if (primary_) primary_->handle_stored_exclusion(current.stored_exclusion);
  report_data_losses();
  return true;
}

bool ReplicaCore::handle_message(const Superseded&) {
  if (std::exchange(has_current_ballot_, false)) {
    spdlog::error("a later process has the replica's address; stop one of them: address={}",
                  address_);
  }
  step_down();
  follower_.set_voter(false);
  follower_.disconnect();
  return false;
}

// A replica that has stored a move of the managers has closed its connection to the former leader.
bool ReplicaCore::handle_message(const SubscriptionProbe& probe) {
  manager_.get_channel().send(probe);
  return true;
}

bool ReplicaCore::handle_message(const HandOver& hand_over) {
  if (primary_ && hand_over.ballot == ballot_) {
    start_hand_over(is_stopping_                     ? "it is stopping"
                    : primary_->requests_hand_over() ? "its disk is full or stalled"
                    : lacks_image(copy_, options_)   ? "its image is not in memory"
                                                     : "the preferred replica is back");
  }
  return true;
}

bool ReplicaCore::handle_message(const ExitPermission&) {
  // A manager that has just become the leader may not know of the followers yet.
  if (is_stopping_ && !(primary_ && primary_->has_follower_majority())) start_exit();
  return true;
}

bool ReplicaCore::handle_message(const CatchUpProgress& progress) {
  if (std::exchange(catch_up_position_, progress.position) != progress.position) {
    stop_deadline_ = scheduler_.get_time() + options_.stop_timeout;
  }
  return true;
}

bool ReplicaCore::handle_message(const FailureEntries& entries) {
  Status status = failure_log_.merge_entries(entries.start_epoch, entries.entries);
  if (status.ok() && participant_) status = participant_->merge_failure_entries(entries);
  if (status.code() == StatusCode::kCorruption) handle_fatal_error(status);
  if (!status.ok()) return false;
  manager_epoch_ = std::max(manager_epoch_,
                            failure_log_.find_common_epoch(entries.start_epoch, entries.entries));
  if (const FailureEntry* entry = failure_log_.find_latest_entry(node_id_)) {
    raise_ballot(entry->ballot);
  }
  start_serving();
  report_data_losses();
  return true;
}

void ReplicaCore::merge_logged_failures() {
  if (!copy_.is_loaded()) return;
  const FailureLog& logged = copy_.get_failure_log();
  if (failure_log_.find_common_epoch(0, logged.get_entries_after(0)) == logged.get_epoch()) return;
  const FailureEpoch epoch = logged.find_common_epoch(failure_log_.create_summary());
  const Status status = failure_log_.merge_entries(epoch, logged.get_entries_after(epoch));
  MINITX_CHECK(status.ok(), "{}", status.message());
}

bool ReplicaCore::may_discard_record(Lsn lsn) const {
  return is_loss_accepted(failure_log_, node_id_, lsn);
}

// Uses failure_log_, because the replicated state gets new entries only from a serving primary.
// The next CurrentBallot covers the records that are still queued.
void ReplicaCore::report_data_losses() {
  if (!copy_.is_loaded()) return;
  const NodeState& state = copy_.get_applied_state();
  DataLossReport report;
  for (NodeId node_id = 0; node_id < state.get_durability().get_persisted_lsns().size();
       ++node_id) {
    const KnownLsn known = get_known_lsn(state, node_id);
    if (is_data_loss(failure_log_, node_id, known.persisted_lsn) ||
        is_data_loss(failure_log_, node_id, known.durable_vote_lsn)) {
      report.known_lsns.push_back(known);
    }
  }
  if (!report.known_lsns.empty()) manager_.get_channel().send(report);
}

bool ReplicaCore::handle_message(const ProofRequest& request) {
  proof_relay_.handle_request(request);
  return true;
}

bool ReplicaCore::handle_message(const Poll& poll) {
  send_new_failure_entries(manager_.get_channel());
  Report report = create_report();
  if (poll.requests_statistics) add_statistics(report.status);
  record_and_send_report(manager_.get_channel(), report);
  if (poll.node_ids.empty() || !copy_.is_loaded()) {
    send_poll_reply(poll);
    return true;
  }
  const auto send_reply = [this, poll, count = registration_count_] {
    if (count == registration_count_) send_poll_reply(poll);
  };
  follower_.run_when_complete([this, send_reply] {
    // A damaged journal may have changed the status by which the manager weighs the reply.
    if (!copy_.is_intact()) send_report(manager_.get_channel());
    copy_.is_loaded() ? copy_.get_applier().run_when_applied(send_reply) : send_reply();
  });
  return true;
}

void ReplicaCore::send_poll_reply(const Poll& poll) {
  PollReply reply{poll.poll_id};
  for (const NodeId node_id : poll.node_ids) {
    if (!copy_.is_loaded()) break;
    const KnownLsn known = get_known_lsn(copy_.get_applied_state(), node_id);
    if (known.persisted_lsn != 0 || known.durable_vote_lsn != 0) {
      reply.known_lsns.push_back(known);
    }
  }
  manager_.get_channel().send(reply);
}

bool ReplicaCore::handle_message(const GetReplicaState& request) {
  manager_.get_channel().send(ReplicaState{
      copy_entries_after(failure_log_, failure_log_.find_common_epoch(request.failure_log)),
      membership_});
  return true;
}

bool ReplicaCore::handle_message(const Refusal& refusal) {
  if (refusal.code == StatusCode::kUnavailable || refusal.code == StatusCode::kResourceExhausted) {
    return false;
  }
  Task report_error = [this, refusal] {
    handle_fatal_error({refusal.code, "the manager refuses the replica: " + refusal.message});
  };
  // A replaced replica first stores its removal.
  if (copy_.is_loaded() && find_former_replica(membership_, node_id_, address_)) {
    store_membership(std::move(report_error));
  } else {
    report_error();
  }
  return false;
}

PrimaryTerm ReplicaCore::create_term() {
  const Lsn last_lsn = copy_.get_log().get_last_lsn();
  const FailureEntry* entry = failure_log_.find_latest_entry(node_id_);
  // A process with reverted memory repeats its random numbers.
  const uint64_t id = scheduler_.generate_random() ^
                      uint64_t { copy_.get_digests().find_position(last_lsn).digest } << 32;
  return {ballot_, is_rule_enabled(SafetyRule::kTermIds) ? id | 1 : 1, may_discard_record(last_lsn),
          std::max(entry != nullptr ? entry->ballot : 0, get_lsn_ballot(last_lsn))};
}

std::vector<PrimaryTerm> ReplicaCore::list_identifying_terms() {
  std::vector<PrimaryTerm> terms;
  if (!copy_.is_loaded() || !copy_.is_consistent()) return terms;
  const Ballot end_ballot = get_lsn_ballot(find_end_lsn(copy_.get_log()));
  // Another term has served in the ballot of `term`, or in one that its primary did not know.
  const auto has_missed_entry = [this](const PrimaryTerm& term) {
    for (Ballot ballot = term.known_ballot + 1; ballot < term.ballot; ++ballot) {
      if (failure_log_.find_entry(node_id_, ballot) != nullptr) return true;
    }
    const FailureEntry* entry = failure_log_.find_entry(node_id_, term.ballot);
    return entry != nullptr && entry->term_id != term.id;
  };
  for (auto term = copy_.get_terms().rbegin(); term != copy_.get_terms().rend(); ++term) {
    // Every earlier term is part of the history of one that has served.
    const bool has_served = !terms.empty() || term->ballot <= end_ballot ||
                            std::ranges::count(failure_log_.get_entries_after(0), term->id,
                                               &FailureEntry::term_id) != 0;
    if (has_served && (terms.empty() || term->is_forced || has_missed_entry(*term) ||
                       failure_log_.is_ballot_reused(node_id_, term->ballot))) {
      terms.push_back(*term);
    }
  }
  std::ranges::reverse(terms);
  return terms;
}

// The primary of an abandoned history may still be running, with a higher ballot.
bool ReplicaCore::may_follow_history(std::span<const PrimaryTerm> terms) {
  return diverges_from_majority_ || !have_diverged(list_identifying_terms(), terms);
}

Report ReplicaCore::create_report() {
  Report report;
  ReplicaStatus& status = report.status;
  status.role = primary_               ? ReplicaRole::kPrimary
                : is_exiting_          ? ReplicaRole::kDown
                : follower_.is_voter() ? ReplicaRole::kFollower
                                       : ReplicaRole::kRecovering;
  status.pid = pid_;
  status.ballot = ballot_;
  status.is_serving = participant_ != nullptr;
  status.has_primary = primary_ || follower_.has_primary();
  status.is_fenced = !primary_ && follower_.is_fenced() && !copy_.is_busy();
  // Only an election ends an import from a primary that has lost power.
  status.is_intact = copy_.is_intact() || follower_.is_replacing_intact_copy();
  status.is_truncating = copy_.is_truncating();
  status.is_catching_up = follower_.is_catching_up();
  status.is_disk_full =
      copy_.get_storage().get_write_status().code() == StatusCode::kResourceExhausted;
  status.is_commit_stalled =
      participant_ &&
      ((!copy_.is_disk_healthy() && !copy_.get_storage().get_write_status().ok()) ||
       scheduler_.get_time() - primary_->get_oldest_unpersisted_time() >= kMaxDurabilityLag);
  // A load postpones the failback. An election ranks it by Report::lacks_image.
  const bool awaits_load = follower_.has_primary() && copy_.is_loading_image();
  status.is_stopping = is_stopping_;
  status.known_exclusion = known_exclusion_;
  status.declines_promotion =
      is_stopping_ || !copy_.is_disk_healthy() || follower_.is_catching_up() || awaits_load;
  status.persisted_lsn = std::max(copy_.get_persisted_lsn(), copy_.get_stored_persisted_lsn());
  status.copied_bytes = follower_.get_copied_bytes();
  status.copy_total_bytes = follower_.get_copy_total_bytes();
  status.problem = describe_problem();
  status.connected_follower_count = primary_ ? primary_->get_connected_count() : 0;
  // An inconsistent copy stands for election as an empty one, and so never wins.
  if (copy_.is_loaded() && copy_.is_consistent()) {
    status.last_lsn = copy_.get_log().get_last_lsn();
    status.is_blank = status.last_lsn == 0;
    status.synced_lsn = copy_.get_log().get_synced_lsn();
    status.checkpoint_lsn = copy_.get_storage().get_checkpoint_lsn();
    report.end_lsn = find_end_lsn(copy_.get_log());
    // A restart drops the records of a staged import, also the synced ones.
    if (is_voter(status) && !copy_.is_import_staged()) {
      report.watermark_lsn = std::min(status.synced_lsn, copy_.get_persisted_lsn());
    }
    if (!copy_.get_terms().empty()) report.term_id = copy_.get_terms().back().id;
    report.terms.served_terms = list_identifying_terms();
    const std::vector<PrimaryTerm>& served = report.terms.served_terms;
    const auto first_unserved = std::ranges::upper_bound(
        copy_.get_terms(), served.empty() ? 0 : served.back().ballot, {}, &PrimaryTerm::ballot);
    if (copy_.is_consistent())
      report.terms.unserved_terms.assign(first_unserved, copy_.get_terms().end());
  }
  report.awaits_failure_entry =
      primary_ && !participant_ && !primary_->is_handing_over() && primary_->is_established();
  report.requests_hand_over =
      primary_ ? primary_->requests_hand_over() : follower_.is_hand_over_requested();
  report.reaches_follower_majority = follower_prober_.has_majority();
  if (primary_) report.exclusion = primary_->get_exclusion();
  report.lacks_image = lacks_image(copy_, options_);
  report.awaits_confirmation = !has_current_ballot_;
  report.round = round_;
  report.generation = follower_.get_generation();
  report.generations = generations_;
  report.process_id = process_id_;
  report.has_unsynced_promise = copy_.has_unsynced_promise();
  report.directory_generations = get_directory_generations();
  report.directory_generations.own = own_directory_generation_;
  report.is_own_generation_synced = synced_generations_.own == own_directory_generation_;
  // A directory with foreign files stores nothing, and its next process needs a new generation.
  if (!copy_.has_foreign_files())
    report.directory_generations.highest = synced_generations_.highest;
  report.answering_manager_count = manager_.count_answering_managers();
  return report;
}

std::string ReplicaCore::describe_problem() {
  std::string repair = copy_.get_storage().is_repairing() ? kRepairProblem : "";
  if (is_stopping_) return repair.empty() ? "stopping" : "stopping after " + repair;
  if (follower_.has_refused_old_primary() && !primary_) {
    return "it holds durable updates that the primary lacks";
  }
  if (copy_.get_fork_detector().get_conflict_lsn() != 0) {
    return "its log differs from records that another process has seen";
  }
  if (copy_.has_lost_chunk()) return "its checkpoint is damaged";
  if (!copy_.get_missing_reason().ok()) return copy_.get_missing_reason().message();
  if (!copy_.is_disk_healthy()) {
    const Status status = copy_.get_storage().get_write_status();
    const std::string problem =
        status.code() == StatusCode::kResourceExhausted ? status.message() : "the disk is stalled";
    return repair.empty() ? problem : problem + "; it is " + repair;
  }
  if (const Status capacity = acceptor_.check_capacity(); !capacity.ok()) return capacity.message();
  if (participant_ && primary_->awaits_end_of_exclusion() && !manager_.is_registered()) {
    return "it counts the excluded replica again only once a manager has stored its return";
  }
  if (primary_) return participant_ ? repair : "the primary waits for its followers or the manager";
  if (follower_.is_catching_up()) return "catching up with the primary";
  if (follower_.is_hand_over_requested() && follower_.has_primary() &&
      !follower_prober_.has_majority()) {
    return "it cannot succeed the primary, because it does not reach the other followers";
  }
  return follower_.has_primary() ? repair : "no contact with a primary";
}

ReplicaStatus ReplicaCore::get_status() {
  ReplicaStatus status = create_report().status;
  add_statistics(status);
  return status;
}

void ReplicaCore::add_statistics(ReplicaStatus& status) {
  const auto add = [&](const char* name, uint64_t value) {
    status.statistics.push_back({name, value});
  };
  add("promotion_count", promotion_count_);
  add("sent_append_count", primary_ ? primary_->get_sent_append_count() : 0);
  add("sent_acknowledgment_count", follower_.get_acknowledgment_count());
  add("uses_host_journal", follower_.uses_journal());
  add("disk_sync_latency_us", copy_.get_sync_latency() / 1us);
  status.histograms.push_back({"sync_latency", copy_.get_sync_histogram()});
  if (copy_.is_loaded()) {
    add("failure_epoch", copy_.get_failure_log().get_epoch());
    const StorageStatistics storage = copy_.get_storage().get_statistics();
    add("replay_log_bytes", storage.replay_log_bytes);
    add("log_written_bytes", storage.log_written_bytes);
    add("log_sync_count", storage.log_sync_count);
    add("checkpoint_count", storage.checkpoint_count);
    add("checkpoint_written_bytes", storage.checkpoint_written_bytes);
    add("checkpoint_stored_bytes", storage.checkpoint_stored_bytes);
    add("checkpoint_age_us", (scheduler_.get_time() - storage.checkpoint_time) / 1us);
    add("checkpoint_read_bytes", storage.checkpoint_read_bytes);
    add("scrubbed_bytes", storage.scrubbed_bytes);
    add("damaged_chunk_count", storage.damaged_chunk_count);
    add("unloaded_bytes", storage.unloaded_bytes);
  }
  if (!participant_) return;
  add("majority_sync_latency_us", primary_->get_sync_latency() / 1us);
  add("durability_lag_us", (scheduler_.get_time() - primary_->get_oldest_unpersisted_time()) / 1us);
  const ParticipantStatistics statistics = participant_->get_statistics();
  status.lock_count = statistics.lock_count;
  add("lock_count", statistics.lock_count);
  add("waiter_count", statistics.waiter_count);
  add("open_vote_count", statistics.open_vote_count);
  add("speculative_commit_count", statistics.speculative_commit_count);
  add("kept_outcome_count", statistics.kept_outcome_count);
  add("client_count", statistics.client_count);
  add("connection_count", statistics.connection_count);
  add("commit_count", statistics.commit_count);
  add("read_only_count", statistics.read_only_count);
  add("proxy_confirmed_read_count", statistics.proxy_confirmed_read_count);
  add("failed_compare_count", statistics.failed_compare_count);
  add("forced_abort_count", statistics.forced_abort_count);
  add("revocation_count", statistics.revocation_count);
  add("refusal_count", statistics.refusal_count);
  add("lock_wait_count", statistics.lock_wait_count);
  add("dependency_wait_count", statistics.dependency_wait_count);
  add("resolution_count", statistics.resolution_count);
  add("undone_count", statistics.undone_count);
  add("rollback_count", statistics.rollback_count);
  add("last_rollback_epoch", statistics.last_rollback_epoch);
  add("max_rollback_depth", statistics.max_rollback_depth);
  status.histograms.push_back({"early_latency", statistics.early_latency});
  status.histograms.push_back({"durable_latency", statistics.durable_latency});
  status.histograms.push_back({"resolution_latency", statistics.resolution_latency});
  status.contention = participant_->get_contention_report();
}

}  // namespace minitx
