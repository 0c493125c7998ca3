#include "mount/writeback_queue.h"

#include <algorithm>
#include <cerrno>
#include <utility>

namespace minitx::mount {
namespace {

constexpr uint32_t kMaxRunningCount = 12;

}  // namespace

void WritebackQueue::add_writeback(NodeId node_id, QueuedWriteback writeback) {
  NodeQueue& queue = queues_[node_id];
  std::deque<QueuedWriteback>& writebacks = queue.writebacks[writeback.file_node_id];
  if (writebacks.empty()) queue.file_node_ids.push_back(writeback.file_node_id);
  writebacks.push_back(std::move(writeback));
  start_writebacks(queue);
}

void WritebackQueue::finish_writeback(NodeId node_id, bool has_timed_out) {
  NodeQueue& queue = queues_.at(node_id);
  --queue.running_count;
  if (!has_timed_out) queue.progress_time = std::chrono::steady_clock::now();
  start_writebacks(queue);
}

void WritebackQueue::cancel_writebacks() {
  for (auto& [node_id, queue] : queues_) {
    queue.file_node_ids.clear();
    for (const auto& entry : std::exchange(queue.writebacks, {})) {
      for (const QueuedWriteback& writeback : entry.second)
        fuse_reply_err(writeback.handle, ENOTCONN);
    }
  }
}

void WritebackQueue::start_writebacks(NodeQueue& queue) {
  // A writeback can finish during its start.
  if (std::exchange(queue.is_starting, true)) return;
  while (queue.running_count < kMaxRunningCount && !queue.file_node_ids.empty()) {
    start_next_writeback(queue);
  }
  queue.is_starting = false;
}

void WritebackQueue::start_next_writeback(NodeQueue& queue) {
  const fuse_ino_t file_node_id = queue.file_node_ids.front();
  queue.file_node_ids.pop_front();
  std::deque<QueuedWriteback>& writebacks = queue.writebacks.at(file_node_id);
  QueuedWriteback writeback = std::move(writebacks.front());
  writebacks.pop_front();
  if (writebacks.empty()) {
    queue.writebacks.erase(file_node_id);
  } else {
    queue.file_node_ids.push_back(file_node_id);
  }
  writeback.progress_time = std::max(writeback.progress_time, queue.progress_time);
  ++queue.running_count;
  start_writeback_(std::move(writeback));
}

void WritebackQueue::start_expired_writebacks(Duration timeout) {
  const auto expiry_time = std::chrono::steady_clock::now() - timeout;
  for (auto& [node_id, queue] : queues_) {
    if (queue.progress_time > expiry_time) continue;
    for (size_t skipped_count = 0; skipped_count < queue.file_node_ids.size();) {
      if (queue.writebacks.at(queue.file_node_ids.front()).front().progress_time <= expiry_time) {
        start_next_writeback(queue);
        skipped_count = 0;
      } else {
        queue.file_node_ids.push_back(queue.file_node_ids.front());
        queue.file_node_ids.pop_front();
        ++skipped_count;
      }
    }
  }
}

}  // namespace minitx::mount
