#include "manager/watcher_set.h"

#include "protocol/leader_watcher.h"

namespace minitx {

void WatcherSet::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                                   bool is_leader) {
  const bool is_replica = hello.sender_id == static_cast<uint64_t>(WatcherKind::kReplica);
  const auto channel = channels_.emplace(is_replica ? channels_.begin() : channels_.end());
  const auto on_message = [channel](ByteView message) {
    if (!decode_message<SubscriptionProbe>(message)) return false;
    (*channel)->send(SubscriptionProbe{});
    return true;
  };
  const auto on_close = [this, channel] { channels_.erase(channel); };
  channel->emplace(on_message, on_close).adopt(std::move(connection));
  if (is_leader) (*channel)->send(LeaderNotice{});
}

void WatcherSet::announce_leadership() {
  for (std::optional<MessageChannel>& channel : channels_) channel->send(LeaderNotice{});
}

}  // namespace minitx
