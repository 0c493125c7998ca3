#include "transport/connection_set.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "transport/framed_connection.h"

namespace minitx {
namespace {

// Above the number of clients that reconnect to a new primary at once.
constexpr size_t kMaxUnidentifiedCount = 8192;
// A cached buffer is freed after one or two of these intervals without a use.
constexpr Duration kCacheExpiryInterval = 1s;
// A connection is stalled after one or two of these intervals without progress.
constexpr Duration kStallCheckInterval = 1s;

}  // namespace

ConnectionSet::~ConnectionSet() {
  MINITX_CHECK(connections_.empty(), "a network must outlive its connections: connection_count={}",
               connections_.size());
}

ConnectionId ConnectionSet::add_connection(FramedConnection& connection) {
  connections_.emplace(next_connection_id_, &connection);
  return next_connection_id_++;
}

void ConnectionSet::remove_connection(ConnectionId connection_id) {
  connections_.erase(connection_id);
  exempt_queues_.erase(connection_id);
  if (!output_waiter_ids_.empty()) request_flush();
}

FramedConnection* ConnectionSet::find_connection(ConnectionId connection_id) const {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() ? nullptr : entry->second;
}

void ConnectionSet::add_unidentified(ConnectionId connection_id) {
  if (unidentified_ids_.size() >= kMaxUnidentifiedCount) close_oldest_unidentified();
  unidentified_ids_.emplace(connection_id, get_scheduler().read_clock());
}

bool ConnectionSet::close_oldest_unidentified() {
  if (unidentified_ids_.empty()) return false;
  find_connection(unidentified_ids_.begin()->first)
      ->fail(make_error(StatusCode::kResourceExhausted,
                        "too many connections without a first message: connection_count={}",
                        unidentified_ids_.size()));
  return true;
}

void ConnectionSet::schedule_flush(FramedConnection& connection) {
  flush_lists_[static_cast<size_t>(connection.get_flush_phase())].push_back(&connection);
  request_flush();
}

void ConnectionSet::cancel_flush(FramedConnection& connection) {
  std::erase(flush_lists_[static_cast<size_t>(connection.get_flush_phase())], &connection);
}

void ConnectionSet::request_flush() {
  if (!flush_timer_.is_pending()) flush_timer_.defer([this] { flush_connections(); });
}

void ConnectionSet::flush_connections() {
  TimePoint next_write_time = TimePoint::max();
  // Flushing calls no handler, and writes to no other connection of this set.
  for (std::vector<FramedConnection*>& flush_list : flush_lists_) {
    std::erase_if(flush_list, [&](FramedConnection* connection) {
      const std::optional<TimePoint> write_time = connection->flush_output();
      if (write_time) next_write_time = std::min(next_write_time, *write_time);
      return !write_time;
    });
  }
  if (next_write_time != TimePoint::max() &&
      (!pacing_timer_.is_pending() || next_write_time < pacing_timer_.get_deadline())) {
    pacing_timer_.start_at(next_write_time, [this] { request_flush(); });
  }
  schedule_cache_expiry();
  if ((!input_waiter_ids_.empty() && has_input_memory()) ||
      (!output_waiter_ids_.empty() && has_output_memory())) {
    schedule_resumption();
  }
}

size_t ConnectionSet::get_output_bytes() const {
  size_t output_bytes = chunk_pool_.get_allocated_bytes();
  for (const auto& [connection_id, queue] : exempt_queues_) {
    output_bytes -= queue->get_allocated_bytes();
  }
  return output_bytes;
}

bool ConnectionSet::check_output_memory(ConnectionId connection_id) {
  if (has_output_memory()) return true;
  if (std::ranges::find(output_waiter_ids_, connection_id) == output_waiter_ids_.end()) {
    output_waiter_ids_.push_back(connection_id);
  }
  watch_for_stalls();
  return false;
}

bool ConnectionSet::check_input_memory(ConnectionId connection_id) {
  if (may_admit_input()) return true;
  input_waiter_ids_.push_back(connection_id);
  watch_for_stalls();
  return false;
}

void ConnectionSet::schedule_drain_call(ConnectionId connection_id) {
  drained_ids_.push_back(connection_id);
  schedule_resumption();
}

// In the next pass, so that a fast peer cannot keep this one from ending.
void ConnectionSet::schedule_resumption() {
  if (resumption_timer_.is_pending()) return;
  resumption_timer_.start_after(kNextPassDelay, [this] { resume_connections(); });
}

void ConnectionSet::resume_connections() {
  for (; !input_waiter_ids_.empty() && has_input_memory(); input_waiter_ids_.pop_front()) {
    if (auto* connection = find_connection(input_waiter_ids_.front())) connection->admit_input();
  }
  while (!output_waiter_ids_.empty() && has_output_memory()) {
    const ConnectionId connection_id = output_waiter_ids_.front();
    output_waiter_ids_.pop_front();
    call_drain_handler(connection_id);
  }
  for (const ConnectionId connection_id : std::exchange(drained_ids_, {})) {
    call_drain_handler(connection_id);
  }
}

void ConnectionSet::call_drain_handler(ConnectionId connection_id) const {
  FramedConnection* connection = find_connection(connection_id);
  if (connection != nullptr && !connection->is_closed()) connection->get_handler().handle_drain();
}

void ConnectionSet::watch_for_stalls() {
  if (stall_timer_.is_pending()) return;
  stall_timer_.start_after(kStallCheckInterval, [this] {
    if (input_waiter_ids_.empty() && output_waiter_ids_.empty()) return;
    for (const auto& [connection_id, connection] : connections_) {
      if (!connection->check_for_stall()) continue;
      connection->fail(make_error(StatusCode::kResourceExhausted,
                                  "the peer is stalled while others wait for memory: "
                                  "connection_bytes={} max_buffer_bytes={}",
                                  connection->get_buffer_bytes(), limits_.max_buffer_bytes));
    }
    watch_for_stalls();
  });
}

void ConnectionSet::schedule_cache_expiry() {
  if (chunk_pool_.get_buffer_cache().get_total_bytes() == 0 || cache_timer_.is_pending()) return;
  cache_timer_.start_after(kCacheExpiryInterval, [this] {
    chunk_pool_.get_buffer_cache().free_unused_buffers();
    schedule_cache_expiry();
  });
}

void ConnectionSet::close_largest_connections() {
  // One oversized reply may exceed the limit, or its client would request it again without end.
  size_t oversized_bytes = 0;
  for (const auto& [connection_id, connection] : connections_) {
    oversized_bytes = std::max(oversized_bytes, connection->get_oversized_reply_bytes());
  }
  // A cached buffer can have twice the size of its message.
  // The smallest message occupies a chunk, and a server may send one on every connection at once.
  const size_t min_bytes = 2 * kPooledChunkBytes * connections_.size();
  const size_t max_bytes = std::max(limits_.max_buffer_bytes, min_bytes) + 2 * oversized_bytes;
  if (get_buffer_bytes() <= max_bytes) return;
  std::vector<std::pair<size_t, ConnectionId>> sizes;
  size_t accepted_bytes = 0;
  for (const auto& [connection_id, connection] : connections_) {
    if (connection->is_accepted()) accepted_bytes += connection->get_buffer_bytes();
    if (const size_t size = connection->get_buffer_bytes()) sizes.emplace_back(size, connection_id);
  }
  std::sort(sizes.begin(), sizes.end(), std::greater());
  // Clients that exceed their share of the memory must not cost a primary its followers.
  if (accepted_bytes > limits_.max_buffer_bytes / 4) {
    std::stable_partition(sizes.begin(), sizes.end(), [this](const auto& entry) {
      return find_connection(entry.second)->is_accepted();
    });
  }
  for (const auto& [size, connection_id] : sizes) {
    if (get_buffer_bytes() <= max_bytes) break;
    find_connection(connection_id)
        ->fail(make_error(StatusCode::kResourceExhausted,
                          "network buffers are full: connection_bytes={} max_buffer_bytes={}", size,
                          limits_.max_buffer_bytes));
  }
}

}  // namespace minitx
