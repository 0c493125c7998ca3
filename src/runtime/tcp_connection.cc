#include "runtime/tcp_connection.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "config/files.h"
#include "runtime/socket.h"

namespace minitx {
namespace {

// While an accepted connection has this much output queued, it reads only when a write makes
// progress. An outgoing connection always reads, so two peers cannot block each other.
constexpr size_t kBackpressureBytes = size_t{4} << 20;
constexpr size_t kMaxVectorsPerWrite = 128;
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

TcpConnection::TcpConnection(ConnectionSet& set, std::string address)
    : set_(set),
      state_(State::kConnecting),
      is_accepted_(false),
      send_queue_(set.get_chunk_pool()),
      id_(set.add_connection(*this)),
      address_(std::move(address)) {
  start_handshake_timer();
}

TcpConnection::TcpConnection(ConnectionSet& set, FileDescriptor descriptor)
    : set_(set),
      state_(State::kOpen),
      is_accepted_(true),
      is_unidentified_(true),
      send_queue_(set.get_chunk_pool()),
      id_(set.add_connection(*this)) {
  set_.add_unidentified(id_);
  start_handshake_timer();
  watch_socket(std::move(descriptor), kReadEvents);
}

TcpConnection::~TcpConnection() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  flush_and_close();
  TcpConnection::release_buffers();
  if (is_flush_scheduled_) set_.cancel_flush(*this);
  set_.remove_connection(id_);
}

char* TcpConnection::append_message(size_t size) {
  MINITX_CHECK(size <= kMaxMessageBytes, "message too large: size={} limit={}", size,
               kMaxMessageBytes);
  if (const size_t limit = set_.get_options().max_send_queue_bytes;
      get_queued_bytes() + size > limit) [[unlikely]] {
    fail(make_error(StatusCode::kResourceExhausted,
                    "send queue is full: queued_bytes={} message_bytes={} limit={}",
                    get_queued_bytes(), size, limit));
  }
  set_.enforce_memory_limit();
  if (state_ == State::kClosed) send_queue_.clear();
  schedule_flush();
  char* frame = send_queue_.append_bytes(sizeof(FrameLength) + size);
  const auto length = static_cast<FrameLength>(size);
  std::memcpy(frame, &length, sizeof(length));
  return frame + sizeof(length);
}

void TcpConnection::start_connect(const SocketAddress& address) {
  if (state_ == State::kClosed) return;
  auto descriptor = create_connecting_socket(address);
  if (!descriptor.ok()) return fail({StatusCode::kUnavailable, descriptor.status().message()});
  watch_socket(*std::move(descriptor), kWriteEvents);
}

void TcpConnection::fail(const Status& reason) {
  if (state_ == State::kClosed) return;
  Status status = make_error(reason.code(), "{}: address={}", reason.message(),
                             is_accepted_ ? get_peer_address(descriptor_.get()) : address_);
  close_socket();
  release_buffers();
  timer_id_ = set_.get_loop().start_timer(
      TimePoint::min(), [this, status = std::move(status)] { handler_->handle_close(status); });
}

void TcpConnection::flush_output() {
  is_flush_scheduled_ = false;
  if (state_ == State::kClosed) send_queue_.clear();
  if (state_ != State::kOpen) return;
  if (!is_write_blocked_) write_socket();
  update_events();
}

void TcpConnection::handle_events(uint32_t events) {
  if (state_ == State::kConnecting) {
    if (const Status status = finish_connect(descriptor_.get()); !status.ok()) {
      return fail({StatusCode::kUnavailable, status.message()});
    }
    state_ = State::kOpen;
    // A server's outgoing connections carry the answers that its open requests wait for.
    set_.get_loop().prioritize_descriptor(descriptor_.get());
    start_stream();
    if (state_ == State::kClosed) return;
  }
  const bool is_reading_paused = (watched_events_ & EPOLLIN) == 0 && is_accepted_;
  if ((events & EPOLLOUT) != 0) {
    write_socket();
    update_events();
  }
  if (state_ == State::kOpen && (events != EPOLLOUT || is_reading_paused)) read_socket(events);
}

void TcpConnection::start_handshake_timer() {
  EventLoop& loop = set_.get_loop();
  const Duration timeout = set_.get_options().handshake_timeout;
  timer_id_ = loop.start_timer(loop.read_clock() + timeout, [this, timeout] {
    fail(make_error(StatusCode::kUnavailable, "handshake timed out: timeout_ms={}", timeout / 1ms));
  });
}

void TcpConnection::finish_handshake() {
  set_.get_loop().cancel_timer(std::exchange(timer_id_, 0));
  if (std::exchange(is_unidentified_, false)) set_.remove_unidentified(id_);
}

void TcpConnection::watch_socket(FileDescriptor descriptor, uint32_t events) {
  descriptor_ = std::move(descriptor);
  watched_events_ = events;
  const Status status = set_.get_loop().watch_descriptor(descriptor_.get(), events, *this);
  if (!status.ok()) fail(status);
}

void TcpConnection::flush_and_close() {
  write_socket();
  close_socket();
}

void TcpConnection::close_socket() {
  state_ = State::kClosed;
  finish_handshake();
  if (descriptor_.is_open()) set_.get_loop().unwatch_descriptor(descriptor_.get());
  descriptor_ = {};
}

void TcpConnection::release_buffers() {
  send_queue_.clear();
  set_.update_frame_bytes(frame_reader_.get_allocated_bytes(), 0);
  frame_reader_ = {};
}

void TcpConnection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) set_.schedule_flush(*this);
}

void TcpConnection::rearm_socket() {
  set_.get_loop().change_events(descriptor_.get(), watched_events_);
}

void TcpConnection::read_socket(uint32_t events) {
  std::span<char> buffer = set_.get_read_buffer();
  buffer = buffer.first(std::min(buffer.size(), get_max_read_bytes()));
  if (buffer.empty()) return;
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
  set_.get_loop().read_clock();
  if (consume_input({buffer.data(), static_cast<size_t>(size)})) set_.enforce_memory_limit();
}

bool TcpConnection::deliver_messages(ByteView input) {
  while (!input.empty()) {
    const size_t max_length = is_unidentified_ ? kMaxFirstMessageBytes : kMaxMessageBytes;
    const size_t old_frame_bytes = frame_reader_.get_allocated_bytes();
    BufferCache& cache = set_.get_chunk_pool().get_buffer_cache();
    FrameReader::Frame frame = frame_reader_.read_frame(input, max_length, &cache);
    set_.update_frame_bytes(old_frame_bytes, frame_reader_.get_allocated_bytes());
    if (frame.outcome == FrameReader::Outcome::kIncomplete) break;
    if (frame.outcome == FrameReader::Outcome::kTooLarge) {
      fail(make_error(StatusCode::kInvalidArgument, "message too large: size={} limit={}",
                      frame.length, max_length));
      return false;
    }
    if (is_unidentified_) finish_handshake();
    bool is_destroyed = false;
    is_destroyed_ = &is_destroyed;
    handler_->handle_message({frame.data, frame.length});
    if (is_destroyed) return false;
    is_destroyed_ = nullptr;
    if (frame.storage.data != nullptr) cache.add_buffer(std::move(frame.storage));
    if (state_ == State::kClosed) return false;
  }
  return true;
}

void TcpConnection::write_socket() {
  is_write_blocked_ = false;
  while (state_ == State::kOpen && !is_write_blocked_) {
    ByteQueue& queue = prepare_output();
    if (queue.is_empty()) return;
    std::array<iovec, kMaxVectorsPerWrite> storage;
    const std::span<iovec> vectors = queue.gather_bytes(storage);
    const ssize_t size = send_vectors(descriptor_.get(), vectors);
    if (size >= 0) {
      queue.remove_prefix(size);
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
  if (state_ != State::kOpen) return;
  uint32_t events = 0;
  const bool has_backlog = is_write_blocked_ && get_queued_bytes() >= kBackpressureBytes;
  if (!is_accepted_ || !has_backlog) events |= kReadEvents;
  if (is_write_blocked_) events |= kWriteEvents;
  if (events == std::exchange(watched_events_, events)) return;
  set_.get_loop().change_events(descriptor_.get(), events);
}

}  // namespace minitx
