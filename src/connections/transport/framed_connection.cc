#include "transport/framed_connection.h"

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
  if (const size_t limit = set_.get_limits().max_send_queue_bytes;
      get_queued_bytes() + size > limit) [[unlikely]] {
    fail(make_error(StatusCode::kResourceExhausted,
                    "send queue is full: queued_bytes={} message_bytes={} limit={}",
                    get_queued_bytes(), size, limit));
  }
  set_.enforce_memory_limit();
  if (is_closed_) send_queue_.clear();
  if (size > set_.get_limits().max_buffer_bytes / 4 * 3 && is_accepted_) {
    oversized_reply_bytes_ = size;
  }
  schedule_flush();
  char* frame = send_queue_.append_bytes(sizeof(FrameLength) + size);
  const auto length = static_cast<FrameLength>(size);
  std::memcpy(frame, &length, sizeof(length));
  return frame + sizeof(length);
}

bool FramedConnection::check_send_capacity(size_t message_bytes, size_t max_queued_bytes) {
  if (get_queued_bytes() >= max_queued_bytes) {
    drain_bytes_ = max_queued_bytes / 2 + 1;
    return false;
  }
  return message_bytes < kLargeMessageBytes || set_.check_output_memory(id_);
}

void FramedConnection::record_output_progress() {
  has_output_progress_ = true;
  if (drain_bytes_ == 0 || get_queued_bytes() >= drain_bytes_) return;
  drain_bytes_ = 0;
  set_.schedule_drain_call(id_);
}

void FramedConnection::reserve_input_memory() {
  const size_t length = frame_reader_.get_announced_length();
  if (length < kLargeMessageBytes || reserved_input_bytes_ != 0 || is_input_paused_) return;
  awaits_handler_ = is_large_input_paused_;
  if (awaits_handler_ || is_exempt_) return;
  is_input_paused_ = !set_.check_input_memory(id_);
  if (is_input_paused_) return;
  reserved_input_bytes_ = length;
  set_.update_reserved_bytes(0, length);
}

void FramedConnection::set_large_input_paused(bool is_paused) {
  is_large_input_paused_ = is_paused;
  if (is_paused && !is_accepted_) awaits_handler_ = true;
  if (is_paused || !std::exchange(awaits_handler_, false) || is_closed_) return;
  has_input_progress_ = true;
  reserve_input_memory();
  if (!is_input_paused()) resume_input();
}

void FramedConnection::exempt_from_memory_limit() {
  set_.update_frame_bytes(get_frame_bytes(), 0);
  set_.exempt_send_queue(id_, send_queue_);
  is_exempt_ = true;
}

void FramedConnection::release_input_memory() {
  set_.update_reserved_bytes(std::exchange(reserved_input_bytes_, 0), 0);
}

void FramedConnection::admit_input() {
  if (!std::exchange(is_input_paused_, false) || is_closed_) return;
  has_input_progress_ = true;
  reserved_input_bytes_ = frame_reader_.get_announced_length();
  set_.update_reserved_bytes(0, reserved_input_bytes_);
  resume_input();
}

bool FramedConnection::check_for_stall() {
  const bool awaits_input = reserved_input_bytes_ != 0 && !has_output_backlog();
  const bool awaits_output = is_accepted_ && get_queued_bytes() >= kLargeMessageBytes;
  const bool had_input_progress = std::exchange(has_input_progress_, !awaits_input);
  const bool had_output_progress = std::exchange(has_output_progress_, !awaits_output);
  return (awaits_input && !had_input_progress) || (awaits_output && !had_output_progress);
}

void FramedConnection::fail(const Status& reason) {
  if (is_closed_) return;
  Status status = make_error(reason.code(), "{}: address={}", reason.message(), get_peer_name());
  close_connection();
  release_buffers();
  timer_id_ = set_.get_scheduler().start_timer(
      TimePoint::min(), [this, status = std::move(status)] { handler_->handle_close(status); });
}

std::optional<TimePoint> FramedConnection::flush_output() {
  if (pacer_ != nullptr && !is_closed_ && get_queued_bytes() < OutputPacer::kMaxHeldBytes) {
    const TimePoint now = set_.get_scheduler().get_time();
    if (now < next_write_time_) return next_write_time_;
    next_write_time_ = pacer_->record_write(now);
  }
  is_flush_scheduled_ = false;
  if (is_closed_) {
    send_queue_.clear();
  } else {
    write_output();
  }
  return std::nullopt;
}

void FramedConnection::release_buffers() {
  send_queue_.clear();
  set_.update_frame_bytes(get_frame_bytes(), 0);
  frame_reader_ = {};
  release_input_memory();
}

void FramedConnection::start_handshake_timer() {
  Scheduler& scheduler = set_.get_scheduler();
  const Duration timeout = set_.get_limits().handshake_timeout;
  timer_id_ = scheduler.start_timer(scheduler.read_clock() + timeout, [this, timeout] {
    fail(make_error(StatusCode::kUnavailable, "handshake timed out: timeout_ms={}", timeout / 1ms));
  });
}

void FramedConnection::finish_handshake() {
  set_.get_scheduler().cancel_timer(std::exchange(timer_id_, 0));
  if (std::exchange(is_unidentified_, false)) set_.remove_unidentified(id_);
}

void FramedConnection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) set_.schedule_flush(*this);
}

bool FramedConnection::deliver_messages(ByteView input) {
  has_input_progress_ = true;
  while (!input.empty()) {
    const size_t max_length = is_unidentified_ ? kMaxFirstMessageBytes : kMaxMessageBytes;
    const size_t old_frame_bytes = get_frame_bytes();
    BufferCache& cache = set_.get_chunk_pool().get_buffer_cache();
    // A cached buffer has the size of the whole message.
    FrameReader::Frame frame =
        frame_reader_.read_frame(input, max_length, lacks_input_memory() ? nullptr : &cache);
    set_.update_frame_bytes(old_frame_bytes, get_frame_bytes());
    if (frame.outcome == FrameReader::Outcome::kIncomplete) {
      reserve_input_memory();
      const size_t length = frame_reader_.get_announced_length();
      if (length >= kLargeMessageBytes) handler_->handle_partial_message(length);
      return !is_closed_;
    }
    if (reserved_input_bytes_ != 0) release_input_memory();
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
