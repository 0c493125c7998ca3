// What the connections of one network share: buffers, limits and the list of pending output.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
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

  EventLoop& loop_;
  const NetworkOptions options_;
  ChunkPool chunk_pool_;
  Timer cache_timer_{loop_};
  std::unique_ptr<char[]> read_buffer_;
  size_t frame_bytes_ = 0;
  std::array<std::vector<FramedConnection*>, 3> flush_lists_;  // Indexed by FlushPhase.
  absl::btree_map<ConnectionId, FramedConnection*> connections_;
  absl::btree_set<ConnectionId> unidentified_ids_;
  ConnectionId next_connection_id_ = 0;
};

}  // namespace minitx
