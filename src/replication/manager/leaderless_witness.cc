#include "manager/leaderless_witness.h"

namespace minitx {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

LeaderlessWitness::LeaderlessWitness(ClusterId cluster_id, std::string address,
                                     ReplicatedStateStore& store, Scheduler& scheduler,
                                     Network& network)
    : cluster_id_(cluster_id),
      store_(store),
      witness_(cluster_id, std::move(address), state_.membership, state_.failure_log, scheduler,
               network),
      timer_(scheduler) {
  check_leader();
}

void LeaderlessWitness::check_leader() {
  timer_.start_after(kCheckInterval, [this] { check_leader(); });
  const Consensus* consensus = store_.get_consensus();
  const bool is_leaderless = consensus != nullptr && consensus->find_leader_address() == nullptr;
  if (std::exchange(is_started_, is_leaderless) == is_leaderless) return;
  if (!is_leaderless) return witness_.stop();
  load_state();
  witness_.start();
}

void LeaderlessWitness::load_state() {
  const StateCopy& copy = store_.get_copy();
  StatusOr<ClusterState> state = decode_state(cluster_id_, copy.get_values());
  if (!state.ok()) return;
  state_ = *std::move(state);
  // A snapshot may have displaced entries that no leader has stored since.
  std::ignore = state_.failure_log.merge_entries(0, copy.get_evidence().failure_entries.entries);
}

}  // namespace minitx
