#include "mount/update_tracker.h"

#include "mount/thread_status.h"

namespace minitx::mount {

void UpdateTracker::record_update(fs::InodeId inode, pid_t thread_id,
                                  uint64_t start_rollback_count) {
  const auto loss = losses_.find(inode.generation);
  if (loss != losses_.end() && loss->second.state == Loss::State::kReported) {
    loss->second.state = Loss::State::kUpdatedAgain;
  }
  // The operation may have committed before the rollback.
  if (start_rollback_count != rollback_count_) record_loss(inode.generation, thread_id);
  UnsyncedInode& unsynced = unsynced_inodes_[inode.generation];
  unsynced.last_update_index = update_count_++;
  unsynced.thread_ids.insert(thread_id);
}

void UpdateTracker::confirm_updates(uint64_t update_count) {
  absl::erase_if(unsynced_inodes_,
                 [&](const auto& entry) { return entry.second.last_update_index < update_count; });
}

void UpdateTracker::handle_rollback() {
  ++rollback_count_;
  for (const auto& [generation, unsynced] : unsynced_inodes_) {
    for (const pid_t thread_id : unsynced.thread_ids) record_loss(generation, thread_id);
  }
  unsynced_inodes_.clear();
}

void UpdateTracker::record_loss(uint64_t generation, pid_t thread_id) {
  Loss& loss = losses_[generation];
  loss.state = Loss::State::kUnreported;
  if (const auto process_id = find_process_id(thread_id)) {
    loss.unreported_process_ids.insert(*process_id);
  }
}

bool UpdateTracker::report_loss(fs::InodeId inode, pid_t thread_id) {
  const auto entry = losses_.find(inode.generation);
  if (entry == losses_.end()) return false;
  Loss& loss = entry->second;
  const bool is_loss_of_caller =
      loss.unreported_process_ids.erase(find_process_id(thread_id).value_or(0)) > 0;
  if (loss.state != Loss::State::kUpdatedAgain) {
    loss.state = Loss::State::kReported;
    return true;
  }
  if (loss.unreported_process_ids.empty()) losses_.erase(entry);
  return is_loss_of_caller;
}

}  // namespace minitx::mount
