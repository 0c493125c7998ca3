#include "manager/subscriber_set.h"

#include <utility>

namespace minitx {
namespace {

// A few times what the manager and its proxy spend on one message.
constexpr Duration kPausePerSubscriber = 12us;

}  // namespace

void SubscriberSet::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                                      const ClusterState& state, uint64_t membership_digest) {
  send_failure_entries(*connection, state.failure_log, hello.failure_log);
  // Thousands of subscribers move to a new leader at once.
  if (hello.sender_id == membership_digest) {
    send_message(*connection, MembershipUnchanged{});
  } else {
    send_message(*connection, state.membership);
  }
  const auto channel = channels_.emplace(channels_.end());
  const auto on_message = [this, channel](ByteView message) {
    if (const auto claim = decode_message<DataLossClaim>(message)) {
      return detector_.verify_claim(*claim);
    }
    if (!decode_message<SubscriptionProbe>(message)) return false;
    (*channel)->send(SubscriptionProbe{});
    return true;
  };
  const auto on_close = [this, channel] { channels_.erase(channel); };
  channel->emplace(on_message, on_close).adopt(std::move(connection));
}

void SubscriberSet::handle_stored_change(const StateChange& change) {
  std::vector<FailureEntry>& entries = pending_entries_.entries;
  if (entries.empty()) pending_entries_.start_epoch = change.failure_entries.start_epoch;
  entries.insert(entries.end(), change.failure_entries.entries.begin(),
                 change.failure_entries.entries.end());
  if (!pause_timer_.is_pending() || change.membership) broadcast_entries();
  // At once, because the answer to a probe implies that the subscriber has the membership.
  if (change.membership) broadcast_message(encode(Membership::kType, *change.membership));
}

void SubscriberSet::broadcast_entries() {
  if (pending_entries_.entries.empty()) return;
  broadcast_message(encode(FailureEntries::kType, std::exchange(pending_entries_, {})));
  pause_timer_.start_after(kPausePerSubscriber * channels_.size(), [this] { broadcast_entries(); });
}

void SubscriberSet::broadcast_message(ByteView message) {
  for (std::optional<MessageChannel>& channel : channels_) channel->send_encoded(message);
}

}  // namespace minitx
