#include "echo_probe/stream.h"

#include <poll.h>

#include <array>

#include "measurement.h"
#include "runtime/socket.h"

namespace minitx::probe {
namespace {

constexpr int kTimeoutMilliseconds = 10'000;
constexpr uint32_t kReadEvents = EPOLLET | EPOLLIN | EPOLLRDHUP;

SocketAddress get_socket_address(const std::string& address) {
  return require_value(resolve_address(require_value(split_address(address))));
}

void wait_for_socket(const FileDescriptor& descriptor, short events, const std::string& address) {
  pollfd request{descriptor.get(), events};
  if (poll(&request, 1, kTimeoutMilliseconds) == 1) return;
  require_ok(make_error(StatusCode::kTimeout, "no answer: address={} timeout_ms={}", address,
                        kTimeoutMilliseconds));
}

}  // namespace

Stream::Stream(EventLoop& loop, FileDescriptor descriptor, InputCallback callback)
    : loop_(loop), descriptor_(std::move(descriptor)), callback_(std::move(callback)) {
  require_ok(loop_.watch_descriptor(descriptor_.get(), kReadEvents, *this));
}

void Stream::send_bytes(ByteView data) {
  if (unsent_bytes_.empty()) {
    data.remove_prefix(write_socket(data));
    if (data.empty()) return;
    loop_.change_events(descriptor_.get(), kReadEvents | EPOLLOUT);
  }
  unsent_bytes_ += data;
}

void Stream::handle_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    unsent_bytes_.erase(0, write_socket(unsent_bytes_));
    if (unsent_bytes_.empty()) loop_.change_events(descriptor_.get(), kReadEvents);
  }
  if (events == EPOLLOUT) return;
  thread_local std::array<char, size_t{256} << 10> buffer;
  const ssize_t size = recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  if (size == std::ssize(buffer) || (events & EPOLLRDHUP) != 0) {
    loop_.change_events(descriptor_.get(), kReadEvents | EPOLLOUT);  // Causes another edge.
  }
  if (size > 0) return callback_({buffer.data(), static_cast<size_t>(size)});
  if (size < 0 && errno == EAGAIN) return;
  loop_.unwatch_descriptor(descriptor_.get());
  descriptor_ = {};
  callback_({});
}

size_t Stream::write_socket(ByteView data) {
  const ssize_t size = send(descriptor_.get(), data.data(), data.size(), MSG_NOSIGNAL);
  if (size >= 0) return size;
  return errno == EAGAIN ? 0 : data.size();  // The read path reports a failure.
}

FileDescriptor connect_socket(const std::string& address, Purpose purpose) {
  FileDescriptor descriptor = require_value(create_connecting_socket(get_socket_address(address)));
  wait_for_socket(descriptor, POLLOUT, address);
  if (const Status status = finish_connect(descriptor.get()); !status.ok()) {
    require_ok(make_error(status.code(), "{}: address={}", status.message(), address));
  }
  send(descriptor.get(), &purpose, sizeof(purpose), MSG_NOSIGNAL);
  return descriptor;
}

FileDescriptor listen_on_address(const std::string& address) {
  return require_value(create_listening_socket(get_socket_address(address)));
}

Duration query_cpu_time(const std::string& address) {
  const FileDescriptor descriptor = connect_socket(address, Purpose::kCpuTime);
  wait_for_socket(descriptor, POLLIN, address);
  Duration cpu_time{};
  if (recv(descriptor.get(), &cpu_time, sizeof(cpu_time), 0) != sizeof(cpu_time)) {
    require_ok(make_error(StatusCode::kUnavailable, "not a probe server: address={}", address));
  }
  return cpu_time;
}

}  // namespace minitx::probe
