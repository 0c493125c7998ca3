#include "floor_probe/link.h"

#include <poll.h>

#include <cstring>
#include <thread>

#include "measurement.h"
#include "runtime/socket.h"

namespace minitx::floor_probe {
namespace {

constexpr Duration kConnectTimeout = 30s;
constexpr Duration kConnectRetryInterval = 20ms;
constexpr Duration kFullSocketRetryInterval = 200us;

SocketAddress resolve_port(const std::string& host, uint32_t port) {
  return require_value(resolve_address({host, static_cast<uint16_t>(port)}));
}

}  // namespace

void Link::queue_message(const Message& message) {
  if (!descriptor_.is_open()) return;
  output_.append(reinterpret_cast<const char*>(&message), sizeof(message));
  output_.append(message.size - sizeof(message), '\0');
}

Clock::time_point Link::send_due_bytes(Clock::time_point now, Duration interval) {
  if (!output_.empty() && now >= next_send_time_) {
    const ssize_t size = send(descriptor_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
    if (size >= 0 || errno != EAGAIN) output_.erase(0, size >= 0 ? size : output_.size());
    next_send_time_ = now + (output_.empty() ? interval : kFullSocketRetryInterval);
  }
  return output_.empty() ? Clock::time_point::max() : next_send_time_;
}

void Link::receive_messages(absl::FunctionRef<void(const Message&)> handle_message) {
  thread_local std::array<char, size_t{256} << 10> buffer;
  const ssize_t size = recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) descriptor_ = {};
    return;
  }
  input_.append(buffer.data(), size);
  ByteView remainder = input_;
  for (Message message; remainder.size() >= sizeof(message);) {
    std::memcpy(&message, remainder.data(), sizeof(message));
    MINITX_CHECK(message.size >= sizeof(message), "the peer is not a probe: size={}", message.size);
    if (remainder.size() < message.size) break;
    remainder.remove_prefix(message.size);
    handle_message(message);
  }
  input_.erase(0, input_.size() - remainder.size());
}

FileDescriptor listen_on_port(const std::string& host, uint32_t port) {
  return require_value(create_listening_socket(resolve_port(host, port)));
}

FileDescriptor connect_to_port(const std::string& host, uint32_t port) {
  const SocketAddress address = resolve_port(host, port);
  for (const Clock::time_point deadline = Clock::now() + kConnectTimeout; Clock::now() < deadline;
       std::this_thread::sleep_for(kConnectRetryInterval)) {
    StatusOr<FileDescriptor> descriptor = create_connecting_socket(address);
    if (!descriptor.ok()) continue;
    pollfd request{descriptor->get(), POLLOUT};
    if (poll(&request, 1, kConnectTimeout / 1ms) == 1 && finish_connect(descriptor->get()).ok()) {
      return *std::move(descriptor);
    }
  }
  require_ok(make_error(StatusCode::kTimeout, "cannot connect: host={} port={} timeout_ms={}", host,
                        port, kConnectTimeout / 1ms));
  return {};
}

}  // namespace minitx::floor_probe
