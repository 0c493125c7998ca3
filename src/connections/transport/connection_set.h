// What the connections of one network share: buffers, limits and the list of pending output.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <vector>

#include "env/network.h"
#include "env/scheduler.h"
#include "transport/byte_queue.h"

namespace minitx {

class FramedConnection;

using ConnectionId = uint64_t;  // Ascends with the time of creation.

// The order of the output at the end of a pass. Outgoing
// connections precede accepted ones, so a primary's followers work while it answers its clients.
enum class FlushPhase : uint8_t { kOutgoing, kAccepted };

// The limit of the first message that an accepted connection receives.
inline constexpr size_t kMaxFirstMessageBytes = size_t{64} << 10;

struct ConnectionLimits {
  // A connection whose send queue exceeds this is closed.
  size_t max_send_queue_bytes = 4 * kMaxMessageBytes;
  // Bounds all send queues and partially received messages together. Above it, the connections
  // that hold the most memory are closed.
  size_t max_buffer_bytes = 16 * kMaxMessageBytes;
  // Bounds connecting, and the wait for the first message of an accepted connection.
  Duration handshake_timeout = 10s;
};

class ConnectionSet {
 public:
  ConnectionSet(Scheduler& scheduler, const ConnectionLimits& limits)
      : scheduler_(scheduler), limits_(limits) {}
  virtual ~ConnectionSet();

  Scheduler& get_scheduler() { return scheduler_; }
  const ConnectionLimits& get_limits() const { return limits_; }
  ChunkPool& get_chunk_pool() { return chunk_pool_; }

  ConnectionId add_connection(FramedConnection& connection);
  void remove_connection(ConnectionId connection_id);
  size_t get_connection_count() const { return connections_.size(); }
  // Returns nullptr if the connection was destroyed.
  FramedConnection* find_connection(ConnectionId connection_id) const;

  // An accepted connection is unidentified until its first message. Beyond a limit on their
  // number, adding one closes the oldest.
  void add_unidentified(ConnectionId connection_id);
  void remove_unidentified(ConnectionId connection_id) { unidentified_ids_.erase(connection_id); }
  size_t get_unidentified_count() const { return unidentified_ids_.size(); }
  // Precondition: get_unidentified_count() > 0.
  TimePoint get_oldest_accept_time() const { return unidentified_ids_.begin()->second; }
  // Returns false if there is none.
  bool close_oldest_unidentified();

  // Calls connection.flush_output at the end of the pass, unless cancelled.
  void schedule_flush(FramedConnection& connection);
  void cancel_flush(FramedConnection& connection);

  // Records a change in the memory of partially received frames.
  void update_frame_bytes(size_t old_size, size_t new_size) { frame_bytes_ += new_size - old_size; }
  // See Connection::exempt_from_memory_limit.
  void exempt_send_queue(ConnectionId connection_id, const ByteQueue& queue) {
    exempt_queues_.emplace(connection_id, &queue);
  }
  // Returns the memory that counts toward max_buffer_bytes.
  size_t get_buffer_bytes() const { return get_output_bytes() + frame_bytes_; }
  // Backpressure on large messages: output may use half of max_buffer_bytes, and incoming messages
  // a quarter. While connections wait for that memory, those that hold it without progress are
  // closed.
  // After false, the connection's handler gets handle_drain.
  bool check_output_memory(ConnectionId connection_id);
  // After false, the connection gets admit_input.
  bool check_input_memory(ConnectionId connection_id);
  bool may_admit_input() const { return has_input_memory() && input_waiter_ids_.empty(); }
  // Records a change in the announced lengths of the admitted incoming messages.
  void update_reserved_bytes(size_t old_size, size_t new_size) {
    reserved_bytes_ += new_size - old_size;
    if (!input_waiter_ids_.empty()) request_flush();
  }
  // Calls the handler's handle_drain at the end of the pass.
  void schedule_drain_call(ConnectionId connection_id);

  // Closes connections, largest buffers first, until the total is within max_buffer_bytes.
  void enforce_memory_limit() {
    if (chunk_pool_.get_allocated_bytes() + frame_bytes_ > limits_.max_buffer_bytes &&
        get_buffer_bytes() > limits_.max_buffer_bytes) [[unlikely]]
      close_largest_connections();
  }

 protected:
  // Arranges a call of flush_connections before the pass's messages are sent.
  virtual void request_flush();
  void flush_connections();

 private:
  void close_largest_connections();
  void schedule_cache_expiry();
  size_t get_output_bytes() const;
  bool has_output_memory() const { return get_output_bytes() <= limits_.max_buffer_bytes / 2; }
  bool has_input_memory() const { return reserved_bytes_ <= limits_.max_buffer_bytes / 4; }
  void schedule_resumption();
  void resume_connections();
  void call_drain_handler(ConnectionId connection_id) const;
  void watch_for_stalls();

  Scheduler& scheduler_;
  const ConnectionLimits limits_;
  Timer flush_timer_{scheduler_};
  Timer pacing_timer_{scheduler_};
  ChunkPool chunk_pool_;
  Timer cache_timer_{scheduler_};
  size_t frame_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  std::deque<ConnectionId> input_waiter_ids_;
  std::deque<ConnectionId> output_waiter_ids_;
  std::vector<ConnectionId> drained_ids_;
  Timer resumption_timer_{scheduler_};
  Timer stall_timer_{scheduler_};
  std::array<std::vector<FramedConnection*>, 2> flush_lists_;  // Indexed by FlushPhase.
  absl::btree_map<ConnectionId, FramedConnection*> connections_;
  absl::btree_map<ConnectionId, const ByteQueue*> exempt_queues_;
  absl::btree_map<ConnectionId, TimePoint> unidentified_ids_;  // With the time of the accept.
  ConnectionId next_connection_id_ = 0;
};

}  // namespace minitx
