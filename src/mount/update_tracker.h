// Tracks which inodes have updates that a rollback could undo, and which may have lost one, so that
// fsync reports a loss on the inode itself, through whichever descriptor and however late.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <cstdint>

#include "minitx/fs/types.h"

namespace minitx::mount {

class UpdateTracker {
 public:
  uint64_t get_rollback_count() const { return rollback_count_; }
  // The number of record_update calls so far.
  uint64_t get_update_count() const { return update_count_; }
  bool has_unsynced_updates() const { return !unsynced_inodes_.empty(); }

  // Call after the update. `start_rollback_count` is get_rollback_count() from before it.
  void record_update(fs::InodeId inode, pid_t thread_id, uint64_t start_rollback_count);
  // Records that the first `update_count` updates are durable, unless they are already lost.
  void confirm_updates(uint64_t update_count);
  // Counts every unconfirmed update as lost.
  void handle_rollback();

  // Returns whether an fsync of `inode` must fail. After a loss it does until the inode is updated
  // after a failed fsync, and in any case once for each process whose update was lost.
  bool report_loss(fs::InodeId inode, pid_t thread_id);

 private:
  struct UnsyncedInode {
    uint64_t last_update_index = 0;
    absl::flat_hash_set<pid_t> thread_ids;
  };
  struct Loss {
    enum class State : uint8_t { kUnreported, kReported, kUpdatedAgain } state = State::kUnreported;
    absl::flat_hash_set<pid_t> unreported_process_ids;
  };

  void record_loss(uint64_t generation, pid_t thread_id);

  uint64_t rollback_count_ = 0;
  uint64_t update_count_ = 0;
  // Both by generation.
  absl::flat_hash_map<uint64_t, UnsyncedInode> unsynced_inodes_;
  absl::flat_hash_map<uint64_t, Loss> losses_;
};

}  // namespace minitx::mount
