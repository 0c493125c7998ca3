// Limits the writebacks that run at once. The kernel's own limit is one FIFO queue for all files,
// in which a large msync or an unavailable node would also delay other files and their closes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <chrono>
#include <deque>
#include <functional>
#include <map>

#include "minitx/fs/types.h"

namespace minitx::mount {

struct QueuedWriteback {
  fuse_req_t handle = nullptr;
  fuse_ino_t file_node_id = 0;
  Bytes data;
  off_t offset = 0;
  std::chrono::steady_clock::time_point arrival_time = std::chrono::steady_clock::now();
  // Its timeout starts here: at its arrival, or the last answer of its node before its start.
  std::chrono::steady_clock::time_point progress_time = arrival_time;
};

// Each node of the cluster has its own limit, and its files take turns.
class WritebackQueue {
 public:
  explicit WritebackQueue(std::function<void(QueuedWriteback)> start_writeback)
      : start_writeback_(std::move(start_writeback)) {}

  void add_writeback(NodeId node_id, QueuedWriteback writeback);
  // Call once for each started writeback.
  void finish_writeback(NodeId node_id, bool has_timed_out);
  // Starts those that have exceeded `timeout`, regardless of the limit.
  void start_expired_writebacks(Duration timeout);
  // Replies with ENOTCONN to those that have not started.
  void cancel_writebacks();

 private:
  struct NodeQueue {
    uint32_t running_count = 0;
    bool is_starting = false;
    std::chrono::steady_clock::time_point progress_time;
    std::deque<fuse_ino_t> file_node_ids;  // The keys of `writebacks`, in the order of their turns.
    absl::flat_hash_map<fuse_ino_t, std::deque<QueuedWriteback>> writebacks;
  };

  void start_writebacks(NodeQueue& queue);
  // Starts the first writeback of the file whose turn it is.
  void start_next_writeback(NodeQueue& queue);

  std::function<void(QueuedWriteback)> start_writeback_;
  std::map<NodeId, NodeQueue> queues_;
};

}  // namespace minitx::mount
