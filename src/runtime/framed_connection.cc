#include "runtime/framed_connection.h"

#include <utility>

#include "base/errors.h"

namespace minitx {

FramedConnection::FramedConnection(ConnectionSet& set, bool is_accepted, FlushPhase flush_phase)
    : set_(set),
      flush_phase_(flush_phase),
      is_accepted_(is_accepted),
      is_unidentified_(is_accepted),
      send_queue_(set.get_chunk_pool()),
      id_(set.add_connection(*this)) {
  if (!is_accepted) return;
  set_.add_unidentified(id_);
  start_handshake_timer();
}

FramedConnection::~FramedConnection() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  finish_handshake();
  FramedConnection::release_buffers();
  if (is_flush_scheduled_) set_.cancel_flush(*this);
  set_.remove_connection(id_);
}

char* FramedConnection::append_message(size_t size) {
  MINITX_CHECK(size <= kMaxMessageBytes, "message too large: size={} limit={}", size,
               kMaxMessageBytes);
  if (const size_t limit = set_.get_options().max_send_queue_bytes;
      get_queued_bytes() + size > limit) [[unlikely]] {
    fail(make_error(StatusCode::kResourceExhausted,
                    "send queue is full: queued_bytes={} message_bytes={} limit={}",
                    get_queued_bytes(), size, limit));
  }
  set_.enforce_memory_limit();
  return append_without_limits(size);
}

char* FramedConnection::append_without_limits(size_t size) {
  if (is_closed_) send_queue_.clear();
  schedule_flush();
  char* frame = send_queue_.append_bytes(sizeof(FrameLength) + size);
  const auto length = static_cast<FrameLength>(size);
  std::memcpy(frame, &length, sizeof(length));
  return frame + sizeof(length);
}

void FramedConnection::fail(const Status& reason) {
  if (is_closed_) return;
  Status status = make_error(reason.code(), "{}: address={}", reason.message(), get_peer_name());
  close_connection();
  release_buffers();
  timer_id_ = set_.get_loop().start_timer(
      TimePoint::min(), [this, status = std::move(status)] { handler_->handle_close(status); });
}

void FramedConnection::flush_output() {
  is_flush_scheduled_ = false;
  if (is_closed_) {
    send_queue_.clear();
  } else {
    write_output();
  }
}

void FramedConnection::release_buffers() {
  send_queue_.clear();
  set_.update_frame_bytes(frame_reader_.get_allocated_bytes(), 0);
  frame_reader_ = {};
}

void FramedConnection::start_handshake_timer() {
  EventLoop& loop = set_.get_loop();
  const Duration timeout = set_.get_options().handshake_timeout;
  timer_id_ = loop.start_timer(loop.read_clock() + timeout, [this, timeout] {
    fail(make_error(StatusCode::kUnavailable, "handshake timed out: timeout_ms={}", timeout / 1ms));
  });
}

void FramedConnection::finish_handshake() {
  set_.get_loop().cancel_timer(std::exchange(timer_id_, 0));
  if (std::exchange(is_unidentified_, false)) set_.remove_unidentified(id_);
}

void FramedConnection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) set_.schedule_flush(*this);
}

bool FramedConnection::deliver_messages(ByteView input) {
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
    if (is_closed_) return false;
  }
  return true;
}

void FramedConnection::close_connection() {
  if (std::exchange(is_closed_, true)) return;
  finish_handshake();
  close_transport();
}

}  // namespace minitx
