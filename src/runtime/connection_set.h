// What the connections of one network share: buffers, limits and the list of pending output.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "runtime/byte_queue.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"

namespace minitx {

class FramedConnection;

using ConnectionId = uint64_t;  // Ascends with the time of creation.

// The order of the output at the end of a pass. Streams write into other connections. Outgoing
// connections precede accepted ones, so a primary's followers work while it answers its clients.
enum class FlushPhase : uint8_t { kStream, kOutgoing, kAccepted };

class ConnectionSet final : private EventLoop::OutputQueue {
 public:
  ConnectionSet(EventLoop& loop, NetworkOptions options);
  ~ConnectionSet() override;

  EventLoop& get_loop() { return loop_; }
  const NetworkOptions& get_options() const { return options_; }
  ChunkPool& get_chunk_pool() { return chunk_pool_; }
  // Its contents last until the next connection reads.
  std::span<char> get_read_buffer() { return {read_buffer_.get(), kReadBufferBytes}; }

  ConnectionId add_connection(FramedConnection& connection);
  void remove_connection(ConnectionId connection_id);
  size_t get_connection_count() const { return connections_.size(); }
  // Returns nullptr if the connection was destroyed.
  FramedConnection* find_connection(ConnectionId connection_id) const;

  // An accepted connection is unidentified until its first message. Beyond a limit on their
  // number, adding one closes the oldest.
  void add_unidentified(ConnectionId connection_id);
  void remove_unidentified(ConnectionId connection_id) { unidentified_ids_.erase(connection_id); }
  // Returns false if there is none.
  bool close_oldest_unidentified();

  // Calls connection.flush_output at the end of the pass, unless cancelled.
  void schedule_flush(FramedConnection& connection);
  void cancel_flush(FramedConnection& connection);

  // Records a change in the memory of partially received frames.
  void update_frame_bytes(size_t old_size, size_t new_size) { frame_bytes_ += new_size - old_size; }
  size_t get_buffer_bytes() const { return chunk_pool_.get_allocated_bytes() + frame_bytes_; }
  // Backpressure on large messages: output may use half of max_buffer_bytes, and incoming messages
  // a quarter. While connections wait for that memory, those that hold it without progress are
  // closed.
  // After false, the connection's handler gets handle_drain.
  bool check_output_memory(ConnectionId connection_id);
  // After false, the connection gets admit_input.
  bool check_input_memory(ConnectionId connection_id);
  // Records a change in the announced lengths of the admitted incoming messages.
  void update_reserved_bytes(size_t old_size, size_t new_size) {
    reserved_bytes_ += new_size - old_size;
  }
  // Calls the handler's handle_drain at the end of the pass.
  void schedule_drain_call(ConnectionId connection_id);

  // Closes connections, largest buffers first, until the total is within max_buffer_bytes.
  void enforce_memory_limit() {
    if (get_buffer_bytes() > options_.max_buffer_bytes) [[unlikely]]
      close_largest_connections();
  }

 private:
  // Only the pages that a read has touched are resident.
  static constexpr size_t kReadBufferBytes = size_t{256} << 10;

  void flush_output() override;
  void close_largest_connections();
  void schedule_cache_expiry();
  bool has_output_memory() const {
    return chunk_pool_.get_allocated_bytes() <= options_.max_buffer_bytes / 2;
  }
  bool has_input_memory() const { return reserved_bytes_ <= options_.max_buffer_bytes / 4; }
  void schedule_resumption();
  void resume_connections();
  void call_drain_handler(ConnectionId connection_id) const;
  void watch_for_stalls();

  EventLoop& loop_;
  const NetworkOptions options_;
  ChunkPool chunk_pool_;
  Timer cache_timer_{loop_};
  std::unique_ptr<char[]> read_buffer_;
  size_t frame_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  std::deque<ConnectionId> input_waiter_ids_;
  std::deque<ConnectionId> output_waiter_ids_;
  std::vector<ConnectionId> drained_ids_;
  Timer resumption_timer_{loop_};
  Timer stall_timer_{loop_};
  std::array<std::vector<FramedConnection*>, 3> flush_lists_;  // Indexed by FlushPhase.
  absl::btree_map<ConnectionId, FramedConnection*> connections_;
  absl::btree_set<ConnectionId> unidentified_ids_;
  ConnectionId next_connection_id_ = 0;
};

}  // namespace minitx
