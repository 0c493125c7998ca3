#include "protocol/leader_watcher.h"

#include <algorithm>

#include "protocol/backoff.h"

namespace minitx {
namespace {

// Below ManagerOptions::settle_time, so that a restarted manager is watched before it is preferred.
constexpr Duration kReconnectDelay = 1s;
// A probe finds a connection whose host has lost power. Clients are many, so they probe less often.
constexpr Duration kReplicaProbeInterval = 1s;
constexpr Duration kClientProbeInterval = 4s;

}  // namespace

LeaderWatcher::LeaderWatcher(ClusterId cluster_id, WatcherKind kind, Scheduler& scheduler,
                             Network& network, Callback on_leader)
    : cluster_id_(cluster_id),
      kind_(kind),
      scheduler_(scheduler),
      network_(network),
      on_leader_(std::move(on_leader)) {}

void LeaderWatcher::set_addresses(const std::vector<std::string>& addresses) {
  watches_.clear();
  if (addresses.size() == 1) return;
  for (const std::string& address : addresses) {
    watches_.emplace_back(*this, watches_.size(), address);
  }
}

size_t LeaderWatcher::count_answering_managers() const {
  return std::ranges::count_if(watches_, &Watch::has_answered);
}

LeaderWatcher::Watch::Watch(LeaderWatcher& watcher, size_t index, std::string address)
    : watcher_(watcher), index_(index), address_(std::move(address)), timer_(watcher.scheduler_) {
  open_connection();
}

void LeaderWatcher::Watch::open_connection() {
  has_answered_ = false;
  connection_ = watcher_.network_.connect(address_, *this);
  send_message(*connection_, Hello{.cluster_id = watcher_.cluster_id_,
                                   .purpose = ConnectionPurpose::kLeaderWatch,
                                   .sender_id = static_cast<uint64_t>(watcher_.kind_)});
  send_probe();
}

void LeaderWatcher::Watch::send_probe() {
  send_message(*connection_, SubscriptionProbe{});
  awaits_answer_ = true;
  const bool is_replica = watcher_.kind_ == WatcherKind::kReplica;
  timer_.start_after(is_replica ? kReplicaProbeInterval : kClientProbeInterval,
                     [this] { awaits_answer_ ? open_connection() : send_probe(); });
}

void LeaderWatcher::Watch::handle_message(ByteView message) {
  awaits_answer_ = false;
  has_answered_ = true;
  if (decode_message<LeaderNotice>(message)) return watcher_.on_leader_(index_);
  if (!decode_message<SubscriptionProbe>(message)) handle_close({});
}

void LeaderWatcher::Watch::handle_close(const Status& /*reason*/) {
  connection_.reset();
  has_answered_ = false;
  timer_.start_after(draw_backoff(watcher_.scheduler_, kReconnectDelay, 0, kReconnectDelay),
                     [this] { open_connection(); });
}

}  // namespace minitx
