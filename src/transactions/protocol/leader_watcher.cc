#include "protocol/leader_watcher.h"

#include <algorithm>

#include "protocol/cluster_observer.h"

namespace minitx {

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

LeaderWatcher::Watch::Watch(LeaderWatcher& watcher, size_t index, const std::string& address)
    : watcher_(watcher),
      index_(index),
      channel_(watcher.kind_ == WatcherKind::kReplica ? kReplicaWatchPolicy : kClientWatchPolicy,
               watcher.scheduler_, watcher.network_, *this) {
  connect(address);
}

bool LeaderWatcher::Watch::has_answered() const {
  return channel_.is_open() && channel_.get_state() != ChannelState::kOpening;
}

void LeaderWatcher::Watch::connect(const std::string& address) {
  channel_.connect(address).send(Hello{.cluster_id = watcher_.cluster_id_,
                                       .purpose = ConnectionPurpose::kLeaderWatch,
                                       .sender_id = static_cast<uint64_t>(watcher_.kind_)});
  channel_.await_answer();
}

Status LeaderWatcher::Watch::handle_message(ByteView message) {
  channel_.record_answer();
  if (decode_message<SubscriptionProbe>(message)) return {};
  if (!decode_message<LeaderNotice>(message)) return make_unexpected_message_error(message);
  watcher_.on_leader_(index_);
  return {};
}

void LeaderWatcher::Watch::handle_failure(const Status& /*reason*/, ChannelState last_state) {
  if (last_state == ChannelState::kTimedOut) return open_connection();
  channel_.schedule_retry();
}

bool LeaderWatcher::is_manager_answering(const std::string& address) const {
  return std::ranges::any_of(watches_, [&](const Watch& watch) {
    return watch.get_address() == address && watch.has_answered();
  });
}

}  // namespace minitx
