#include "client/connection_drainer.h"

#include <algorithm>
#include <utility>

#include "protocol/transaction_messages.h"

namespace minitx {
namespace {

constexpr Duration kStallTimeout = 1s;

}  // namespace

ConnectionDrainer::ConnectionDrainer(LoopDriver& driver, std::unique_ptr<Network> network,
                                     std::vector<std::unique_ptr<Connection>> connections)
    : driver_(driver), network_(std::move(network)), is_drained_(connections.empty()) {
  // The queue also stays the same while a socket sends what it has taken.
  const auto on_message = [this](ByteView message) {
    has_new_reply_ |= get_message_type(message) == Reply::kType;
    return true;
  };
  const auto on_close = [this] {
    if (std::ranges::none_of(channels_, &MessageChannel::is_open)) driver_.set_flag(is_drained_);
  };
  for (std::unique_ptr<Connection>& connection : connections) {
    channels_.emplace_back(on_message, on_close).adopt(std::move(connection));
  }
}

void ConnectionDrainer::drain_connections(LoopDriver::Lock& lock) {
  size_t queued_bytes = SIZE_MAX;
  while (!is_drained_ &&
         (std::exchange(has_new_reply_, false) || count_queued_bytes() < queued_bytes)) {
    queued_bytes = count_queued_bytes();
    driver_.wait_for_flag(lock, is_drained_, kStallTimeout);
  }
}

size_t ConnectionDrainer::count_queued_bytes() {
  size_t queued_bytes = 0;
  for (MessageChannel& channel : channels_) {
    if (channel.is_open()) queued_bytes += channel.get_connection().get_queued_bytes();
  }
  return queued_bytes;
}

}  // namespace minitx
