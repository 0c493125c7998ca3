// The part of NodeSupervisor that decides when a restarted or new replica may follow a primary, and
// so become a voter. verification/membership.pml models it.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "config/address.h"
#include "control/former_addresses.h"
#include "control/quorum.h"
#include "manager/election.h"
#include "manager/exclusion_rule.h"
#include "manager/node_supervisor.h"

namespace minitx {
namespace {

// Per node. An older withdrawn replacement takes effect if a replica still has it.
constexpr size_t kMaxWithdrawnCount = 8;

}  // namespace

void NodeSupervisor::handle_membership_sync(size_t index, uint64_t version) {
  replicas_[index].synced_membership_version = version;
  update_confirmations();
}

void NodeSupervisor::update_confirmations() {
  std::erase_if(undecided_replacements_, [this](const UndecidedReplacement& replacement) {
    return is_predecessor_fenced(replacement.index, /*round=*/0,
                                 keeper_.get_state().membership.version);
  });
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (replicas_[index].awaits_generation() &&
        replicas_[index].report.status.role != ReplicaRole::kDown &&
        may_supersede_directory(index, get_config().replicas[index].address,
                                replicas_[index].attach_round)) {
      host_.issue_awaited_generation(node_id_, index, replicas_[index].report);
    }
  }
  if (ballot_confirmation_ == Confirmation::kMissing) return;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    ReplicaView& replica = replicas_[index];
    if (!replica.awaits_confirmation() || replica.awaits_generation() ||
        !may_confirm_replica(index, replica.attach_round))
      continue;
    replica.is_confirmed = true;
    send_ballot(index);
  }
}

bool NodeSupervisor::may_confirm_replica(size_t index, uint64_t round) const {
  if (!are_managers_current(index, round)) return false;
  // The confirmation gives the directory the latest generation, so it must catch up next.
  if (has_former_directory(index) && !replicas_[index].has_voted &&
      !has_election_quorum(collect_evidence([](const ReplicaView&) { return true; }))) {
    return false;
  }
  // A replica with a record and the latest directory has been confirmed before. Any other may have
  // a predecessor that still runs, at a former address or at the same one.
  const ReplicaView& replica = replicas_[index];
  if (replica.report.status.last_lsn != 0 && replica.get_new_directory_generation() == 0)
    return true;
  return is_predecessor_fenced(index, round, get_fencing_version(index),
                               replica.get_new_directory_generation()) ||
         !is_rule_enabled(SafetyRule::kSyncedReplacement);
}

uint64_t NodeSupervisor::get_fencing_version(size_t index) const {
  const Membership& membership = keeper_.get_state().membership;
  return get_replacement(membership, node_id_, index).former_addresses.empty() ? 0
                                                                               : membership.version;
}

bool NodeSupervisor::may_supersede_directory(size_t index, const std::string& address,
                                             uint64_t round) const {
  if (find_replica(address) != index) return false;
  // Before the first failure entry, no directory has a vote to lose.
  return keeper_.get_state().failure_log.find_latest_entry(node_id_) == nullptr ||
         !witnesses_.get_waiver(node_id_).empty() ||
         is_predecessor_fenced(index, round, get_fencing_version(index)) ||
         !is_rule_enabled(SafetyRule::kSyncedReplacement);
}

// The restarted replica may have approved a move of the managers, and lost that with its disk. On
// etcd, the write before its admission has proven the leadership.
bool NodeSupervisor::are_managers_current(size_t index, uint64_t round) const {
  if (witnesses_.uses_etcd() || replicas_[index].has_voted || destroyed_indexes_.any() ||
      has_voters_since(round) || !is_rule_enabled(SafetyRule::kUnreplacedManagers)) {
    return true;
  }
  const ManagerListProof proof = host_.find_manager_proof(
      [round](const NodeSupervisor& node) { return node.has_voters_since(round); });
  if (proof == ManagerListProof::kComplete ||
      (proof == ManagerListProof::kProvisional &&
       (has_half_of_copies() || list_absent_replicas(witnesses_.get_nodes()).empty()))) {
    return true;
  }
  const RecoveryEvidence evidence =
      collect_evidence([round](const ReplicaView& view) { return view.report.round >= round; });
  if (has_election_quorum(evidence)) return true;
  // See is_known_as_excluded.
  for (size_t other = 0; evidence.excluded_index && other < replicas_.size(); ++other) {
    if (other != evidence.excluded_index && is_voter(evidence.replicas[other].report->status)) {
      return true;
    }
  }
  return false;
}

bool NodeSupervisor::has_voters_since(uint64_t round) const {
  const size_t voter_count = std::ranges::count_if(replicas_, [round](const ReplicaView& view) {
    return is_voter(view.report.status) && view.report.round >= round;
  });
  return intersects_every_majority(voter_count, replicas_.size());
}

bool NodeSupervisor::send_probe(const SubscriptionProbe& probe) {
  if (!has_voters_since(0)) return false;
  for (const ReplicaView& view : replicas_) {
    if (view.channel != nullptr) view.channel->send(probe);
  }
  return true;
}

bool NodeSupervisor::record_probe_answer(size_t index, uint64_t probe_id) {
  replicas_[index].returned_probe_id = probe_id;
  const size_t voter_count = std::ranges::count_if(replicas_, [probe_id](const ReplicaView& view) {
    return is_voter(view.report.status) && view.returned_probe_id >= probe_id;
  });
  return intersects_every_majority(voter_count, replicas_.size());
}

bool NodeSupervisor::has_former_directory(size_t index) const {
  const Report& report = replicas_[index].report;
  const std::vector<uint64_t>& served = keeper_.get_state().ballots[node_id_].served_generations;
  return report.status.last_lsn != 0 && !is_voter(report.status) && index < served.size() &&
         report.directory_generations.own < served[index];
}

// A generation alone proves nothing: a start without the disk gets one too, and the real directory
// must count again afterwards.
void NodeSupervisor::record_served_generations(size_t index) {
  ReplicaView& replica = replicas_[index];
  const ClusterState& state = keeper_.get_state();
  // A sole replica has no other copy to catch up from, even if it has lost only its generation.
  if (replicas_.size() == 1) return;
  replica.has_new_directory |= replica.get_new_directory_generation() != 0 &&
                               state.failure_log.find_latest_entry(node_id_) != nullptr;
  const DirectoryGenerations& reported = replica.report.directory_generations;
  std::vector<uint64_t> served = state.ballots[node_id_].served_generations;
  bool has_changed = merge_served_generations(reported.served, served);
  if (replica.has_new_directory && replica.report.is_own_generation_synced &&
      is_voter(replica.report.status) && is_serving()) {
    std::vector<uint64_t> own(index + 1);
    own[index] = reported.own;
    has_changed |= merge_served_generations(own, served);
  }
  if (!has_changed) return;
  keeper_.modify_state().ballots[node_id_].served_generations = std::move(served);
  send_ballots();
}

bool NodeSupervisor::is_copy_reverted(size_t index) const {
  const Report& report = replicas_[index].report;
  return report.status.last_lsn != 0 &&
         (report.conflict_lsn != 0 || has_former_directory(index) ||
          report.status.last_lsn < detector_.get_watermark(node_id_, index));
}

void NodeSupervisor::add_reverted_hosts(std::vector<std::string>& hosts) const {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (!is_copy_reverted(index)) continue;
    std::string host = get_address_host(get_config().replicas[index].address);
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(std::move(host));
  }
}

void NodeSupervisor::record_reverted_host(size_t index) {
  const Report& report = replicas_[index].report;
  // An emptied replica is also below its watermark while it catches up.
  const bool may_be_refilling =
      !report.awaits_confirmation && !is_voter(report.status) && report.conflict_lsn == 0;
  if (witnesses_.uses_etcd() || may_be_refilling || !is_copy_reverted(index)) return;
  std::string host = get_address_host(get_config().replicas[index].address);
  if (std::ranges::count(keeper_.get_state().reverted_hosts, host) != 0) return;
  keeper_.modify_state().reverted_hosts.push_back(std::move(host));
}

bool NodeSupervisor::is_serving() const {
  return has_voters_since(0) && std::ranges::any_of(replicas_, [](const ReplicaView& view) {
           return view.report.status.is_serving && !view.is_unresponsive;
         });
}

void NodeSupervisor::mark_trusted_voters() {
  for (ReplicaView& view : replicas_) view.is_trusted_voter |= is_voter(view.report.status);
}

bool NodeSupervisor::has_half_of_trusted_voters() const {
  const size_t voter_count = std::ranges::count_if(replicas_, [](const ReplicaView& view) {
    return view.is_trusted_voter && is_voter(view.report.status);
  });
  return intersects_every_majority(voter_count, replicas_.size());
}

bool NodeSupervisor::has_half_of_copies() const {
  size_t copy_count = 0;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    // A reverted disk may have lost the move.
    copy_count += replicas_[index].report.status.last_lsn != 0 && !is_copy_reverted(index);
  }
  return intersects_every_majority(copy_count, replicas_.size());
}

// Every majority with the predecessor then has a replica that has synced the successor's generation
// and address.
bool NodeSupervisor::is_predecessor_fenced(size_t index, uint64_t round,
                                           uint64_t membership_version,
                                           uint64_t directory_generation) const {
  size_t remaining_count = 0;
  size_t informed_count = 0;
  for (size_t other = 0; other < replicas_.size(); ++other) {
    if (other == index || destroyed_indexes_[other]) continue;
    const ReplicaView& view = replicas_[other];
    ++remaining_count;
    informed_count += view.channel != nullptr && view.report.round >= round &&
                      view.synced_membership_version >= membership_version &&
                      view.report.directory_generations.get_highest(index) >= directory_generation;
  }
  return informed_count >= std::min(remaining_count, get_blocking_count(replicas_.size()));
}

bool NodeSupervisor::is_replacement_decided(size_t index) const {
  return replicas_[index].report.status.last_lsn != 0 ||
         is_predecessor_fenced(index, /*round=*/0, keeper_.get_state().membership.version);
}

void NodeSupervisor::record_replacement(size_t index, Membership old_membership) {
  std::erase_if(undecided_replacements_, [index](const UndecidedReplacement& replacement) {
    return replacement.index == index;
  });
  undecided_replacements_.push_back(
      {index, std::move(old_membership), scheduler_.get_time() + options_.replica_timeout});
}

void NodeSupervisor::withdraw_expired_replacement(size_t index) {
  const auto replacement =
      std::ranges::find(undecided_replacements_, index, &UndecidedReplacement::index);
  if (replacement == undecided_replacements_.end() || !has_had_voter_majority_ ||
      scheduler_.get_time() < replacement->deadline || is_replacement_decided(index)) {
    return;
  }
  spdlog::warn(
      "a replacement that too few replicas have synced is withdrawn: node_id={} address={}",
      node_id_, get_config().replicas[index].address);
  ClusterState& state = keeper_.modify_state();
  Membership& membership = state.membership;
  std::vector<WithdrawnReplacement>& withdrawn =
      state.ballots[node_id_].dropped_replacements.withdrawn;
  if (withdrawn.size() == kMaxWithdrawnCount) withdrawn.erase(withdrawn.begin());
  withdrawn.push_back({membership.nodes[node_id_].replicas[index].address,
                       get_replacement(membership, node_id_, index).version});
  restore_replica(node_id_, index, replacement->old_membership, membership);
  ++membership.version;
  undecided_replacements_.erase(replacement);
}

// A replica stays attached for seconds after its link has broken, so the quorum may never answer.
void NodeSupervisor::schedule_round_announcement() {
  // Without a voter, the next step is an election, which needs no other proof.
  const auto has_voter = [](const ReplicaView& view) { return is_voter(view.report.status); };
  if (round_timer_.is_pending() || std::ranges::none_of(replicas_, has_voter)) return;
  round_timer_.start_after(options_.election_grace_period, [this] {
    for (size_t index = 0; index < replicas_.size(); ++index) {
      const ReplicaView& replica = replicas_[index];
      if (replica.awaits_confirmation() && !are_managers_current(index, replica.attach_round)) {
        return host_.announce_round();
      }
    }
  });
}

void NodeSupervisor::record_voter_majority() {
  const size_t voter_count = std::ranges::count_if(
      replicas_, [](const ReplicaView& view) { return is_voter(view.report.status); });
  if (!is_majority(voter_count, replicas_.size())) return;
  has_had_voter_majority_ = true;
  const ClusterState& state = keeper_.get_state();
  const size_t count = get_former_managers(state.membership).size();
  if (count <= state.ballots[node_id_].dropped_replacements.former_manager_count) return;
  keeper_.modify_state().ballots[node_id_].dropped_replacements.former_manager_count = count;
}

bool NodeSupervisor::is_replacement_obsolete(const Membership& reported, uint32_t index,
                                             std::string_view sender_address) const {
  if (has_had_voter_majority_) return true;
  const std::string& new_address = reported.nodes[node_id_].replicas[index].address;
  // The state may have been reverted, and the new replica may have voted under later managers.
  if (sender_address == new_address) return false;
  const DroppedReplacements& dropped = keeper_.get_state().ballots[node_id_].dropped_replacements;
  const WithdrawnReplacement replacement{new_address,
                                         get_replacement(reported, node_id_, index).version};
  return get_former_managers(reported).size() < dropped.former_manager_count ||
         std::ranges::count(dropped.withdrawn, replacement) != 0;
}

void NodeSupervisor::record_exclusion() {
  for (const ReplicaView& primary : replicas_) {
    if (primary.report.status.role != ReplicaRole::kPrimary) continue;
    const Exclusion& exclusion = primary.report.exclusion;
    bool is_known = true;
    for (size_t index = 0; index < replicas_.size(); ++index) {
      is_known &= index == exclusion.replica_index ||
                  replicas_[index].report.status.known_exclusion == exclusion;
    }
    store_exclusion(node_id_, primary.report, ballot_confirmation_ != Confirmation::kMissing,
                    is_known, keeper_);
  }
}

}  // namespace minitx
