#include "manager/move_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/former_addresses.h"
#include "control/quorum.h"
#include "control/replica_moves.h"

namespace minitx {

MoveController::MoveController(const ManagerOptions& options, Scheduler& scheduler,
                               StateKeeper& keeper, ReplicaDirectory& replicas)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      replicas_(replicas),
      timer_(scheduler) {
  schedule_steps();
}

void MoveController::schedule_steps() {
  if (keeper_.get_stored_state().membership.moves.empty()) return copy_progress_.clear();
  if (!timer_.is_pending())
    timer_.start_after(options_.move_step_interval, [this] { run_steps(); });
}

std::vector<MoveStatus> MoveController::get_move_statuses() const {
  std::vector<MoveStatus> statuses;
  for (const ReplicaMove& move : keeper_.get_stored_state().membership.moves) {
    statuses.push_back({move, replicas_.get_learner_status(move.node_id)});
  }
  return statuses;
}

void MoveController::run_steps() {
  schedule_steps();
  const Membership& stored = keeper_.get_stored_state().membership;
  if (stored.version != keeper_.get_state().membership.version) return;
  Membership membership = stored;
  for (const ReplicaMove& move : stored.moves) {
    replicas_.request_learner_report(move.node_id);
    const char* step = run_step(move, membership);
    if (step == nullptr) continue;
    spdlog::info("a move advances: step={} node_id={} source={} destination={}", step, move.node_id,
                 move.source.address, move.destination.address);
    membership.version = stored.version + 1;
  }
  if (membership.version != stored.version) {
    keeper_.modify_state().membership = std::move(membership);
  }
}

const char* MoveController::run_step(const ReplicaMove& move, Membership& membership) {
  const NodeSupervisor& supervisor = replicas_.get_supervisor(move.node_id);
  const NodeStatus node = supervisor.get_status();
  if (is_swapped(move, membership)) {
    // A deposed primary must learn the ballot before it counts the destination alone.
    const bool is_ballot_announced = supervisor.create_ballot_message().ballot ==
                                     keeper_.get_state().ballots[move.node_id].ballot;
    if (!is_ballot_announced || !is_step_synced(move, node)) return nullptr;
    end_move(move.node_id, membership);
    return "end";
  }
  // A replica may know a later step.
  if (!supervisor.is_state_confirmed() || replicas_.is_adopting_state() ||
      replicas_.is_stopping()) {
    return nullptr;
  }
  // A paired move is never canceled, because an earlier leader may have stored its swap.
  if (move.is_paired) {
    if (!can_swap(move, node)) return nullptr;
    move_replica(move.node_id, move.replica_index, move.destination, membership);
    return "swap";
  }
  if (can_pair(move, node)) {
    std::ranges::find(membership.moves, move.node_id, &ReplicaMove::node_id)->is_paired = true;
    return "pair";
  }
  if (!has_copy_timed_out(move)) return nullptr;
  end_move(move.node_id, membership);
  return "cancel";
}

bool MoveController::has_copy_timed_out(const ReplicaMove& move) {
  const ReplicaStatus learner = replicas_.get_learner_status(move.node_id);
  const CopyProgress current{{learner.copied_bytes, learner.synced_lsn}, scheduler_.get_time()};
  CopyProgress& last = copy_progress_.try_emplace(move.destination.address, current).first->second;
  if (learner.role != ReplicaRole::kDown && !learner.is_disk_full &&
      last.position != current.position) {
    last = current;
  }
  return current.time - last.time >= options_.learner_timeout;
}

bool MoveController::can_pair(const ReplicaMove& move, const NodeStatus& node) const {
  const ReplicaStatus learner = replicas_.get_learner_status(move.node_id);
  const auto is_covered = [&](const ReplicaStatus& replica) {
    return !replica.is_serving || replica.persisted_lsn <= learner.synced_lsn;
  };
  return node.is_available && is_following(learner) && learner.ballot == node.ballot &&
         !learner.declines_promotion && std::ranges::all_of(node.replicas, is_covered);
}

bool MoveController::can_swap(const ReplicaMove& move, const NodeStatus& node) const {
  if (!replicas_.get_supervisor(move.node_id).has_paired_primary(move.destination.address) ||
      !is_step_synced(move, node)) {
    return false;
  }
  const ReplicaStatus learner = replicas_.get_learner_status(move.node_id);
  // The destination inherits the watermark, below which its copy would count as reverted.
  const Lsn watermark_lsn =
      replicas_.get_old_disk_detector().get_watermark(move.node_id, move.replica_index);
  if (is_current(learner) && learner.synced_lsn < watermark_lsn) return false;
  std::vector<ReplicaStatus> new_replicas = node.replicas;
  new_replicas[move.replica_index] = learner;
  return is_majority(std::ranges::count_if(new_replicas, is_current), new_replicas.size());
}

bool MoveController::is_step_synced(const ReplicaMove& move, const NodeStatus& node) const {
  std::vector<ReplicaConfig> old_replicas = node.config.replicas;
  old_replicas[move.replica_index] = move.source;
  const auto has_synced = [&](const ReplicaConfig& replica) {
    return replicas_.has_synced_membership(move.node_id, replica.address);
  };
  return is_majority(std::ranges::count_if(old_replicas, has_synced), old_replicas.size());
}

}  // namespace minitx
