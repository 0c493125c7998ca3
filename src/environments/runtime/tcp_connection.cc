#include "runtime/tcp_connection.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "config/files.h"
#include "runtime/socket.h"

namespace minitx {
namespace {

constexpr size_t kMaxVectorsPerWrite = 128;
constexpr uint32_t kWritesPerRoundTripSample = 256;
// The size of a read while lacks_input_memory().
constexpr size_t kLowMemoryReadBytes = 4096;
// Edge-triggered, which saves the kernel from polling each socket again in the next pass.
constexpr uint32_t kReadEvents = EPOLLET | EPOLLIN | EPOLLRDHUP;
constexpr uint32_t kWriteEvents = EPOLLET | EPOLLOUT;

size_t get_total_size(std::span<const iovec> vectors) {
  size_t total_size = 0;
  for (const iovec& vector : vectors) total_size += vector.iov_len;
  return total_size;
}

ssize_t send_vectors(int descriptor, std::span<iovec> vectors) {
  // send saves the kernel from copying the header and the vectors.
  if (vectors.size() == 1) {
    return send(descriptor, vectors[0].iov_base, vectors[0].iov_len, MSG_NOSIGNAL);
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return sendmsg(descriptor, &message, MSG_NOSIGNAL);
}

}  // namespace

TcpConnection::TcpConnection(SocketSet& set, std::string address)
    : FramedConnection(set, false, FlushPhase::kOutgoing),
      is_open_(false),
      address_(std::move(address)) {
  start_handshake_timer();
}

TcpConnection::TcpConnection(SocketSet& set, FileDescriptor descriptor)
    : FramedConnection(set, true, FlushPhase::kAccepted), is_open_(true) {
  watch_socket(std::move(descriptor), kReadEvents);
}

TcpConnection::~TcpConnection() { flush_and_close(); }

std::string TcpConnection::get_peer_name() const {
  return is_accepted() ? get_peer_address(descriptor_.get()) : address_;
}

void TcpConnection::start_connect(const SocketAddress& address, SocketUse use) {
  if (is_closed()) return;
  auto descriptor = create_connecting_socket(address, use);
  if (!descriptor.ok()) return fail({StatusCode::kUnavailable, descriptor.status().message()});
  watch_socket(*std::move(descriptor), kWriteEvents);
}

void TcpConnection::write_output() {
  if (!is_write_blocked_) write_socket();
  update_events();
  if (get_pacer() == nullptr || !is_open_ || write_count_++ % kWritesPerRoundTripSample != 0)
    return;
  if (const auto time = find_min_round_trip_time(descriptor_.get()))
    get_pacer()->record_round_trip(*time);
}

void TcpConnection::close_transport() {
  is_open_ = false;
  if (descriptor_.is_open()) get_set().get_loop().unwatch_descriptor(descriptor_.get());
  descriptor_ = {};
}

void TcpConnection::handle_events(uint32_t events) {
  if (!is_open_) {
    if (const Status status = finish_connect(descriptor_.get()); !status.ok()) {
      return fail({StatusCode::kUnavailable, status.message()});
    }
    is_open_ = true;
    start_stream();
    if (is_closed()) return;
  }
  const bool is_reading_paused = (watched_events_ & EPOLLIN) == 0 && is_accepted();
  if ((events & EPOLLOUT) != 0) {
    write_socket();
    update_events();
  }
  if (is_open_ && (events != EPOLLOUT || is_reading_paused)) read_socket(events);
}

void TcpConnection::watch_socket(FileDescriptor descriptor, uint32_t events) {
  descriptor_ = std::move(descriptor);
  watched_events_ = events;
  const Status status = get_set().get_loop().watch_descriptor(descriptor_.get(), events, *this);
  if (!status.ok()) fail(status);
}

void TcpConnection::flush_and_close() {
  write_socket();
  close_connection();
}

void TcpConnection::rearm_socket() {
  get_set().get_loop().change_events(descriptor_.get(), watched_events_);
}

void TcpConnection::read_socket(uint32_t events) {
  std::span<char> buffer = get_set().get_read_buffer();
  if (lacks_input_memory()) buffer = buffer.first(kLowMemoryReadBytes);
  buffer = buffer.first(std::min(buffer.size(), get_max_read_bytes()));
  if (buffer.empty() || is_input_paused()) return;
  const ssize_t size = recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  if (size == 0) return fail({StatusCode::kUnavailable, "connection closed by the peer"});
  if (size < 0) {
    if (errno == EAGAIN) return;
    return fail({StatusCode::kUnavailable, make_system_error("read", "the socket").message()});
  }
  // No further edge announces unread bytes or the end of the stream, unless the socket is rearmed.
  if (size == std::ssize(buffer) || (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    rearm_socket();
  }
  if (size == std::ssize(get_set().get_read_buffer())) get_set().get_loop().report_unread_input();
  get_set().get_loop().read_clock();
  if (consume_input({buffer.data(), static_cast<size_t>(size)})) get_set().enforce_memory_limit();
}

void TcpConnection::write_socket() {
  is_write_blocked_ = false;
  while (is_open_ && !is_write_blocked_) {
    ByteQueue& queue = prepare_output();
    if (queue.is_empty()) return;
    std::array<iovec, kMaxVectorsPerWrite> storage;
    const std::span<iovec> vectors = queue.gather_bytes(storage);
    const ssize_t size = send_vectors(descriptor_.get(), vectors);
    if (size >= 0) {
      queue.remove_prefix(size);
      record_output_progress();
      is_write_blocked_ = static_cast<size_t>(size) < get_total_size(vectors);
    } else if (errno == EAGAIN) {
      is_write_blocked_ = true;
    } else {
      // The read path reports the failure, after the messages that the peer sent before it.
      shutdown(descriptor_.get(), SHUT_RDWR);
      return;
    }
  }
}

void TcpConnection::update_events() {
  if (!is_open_) return;
  uint32_t events = 0;
  if (!is_write_blocked_ || !has_output_backlog()) events |= kReadEvents;
  if (is_write_blocked_) events |= kWriteEvents;
  if (events == std::exchange(watched_events_, events)) return;
  get_set().get_loop().change_events(descriptor_.get(), events);
}

}  // namespace minitx
