// What one FileSystem object has pinned, open and locked. See state_format.h for the stored side.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "fs/keyed_mutex.h"
#include "fs/operation_options.h"
#include "fs/state_format.h"
#include "minitx/fs/task.h"

namespace minitx::fs {

// A value of Reference::token. The client's references that have it are abandoned once this object
// is destroyed.
class Token {
 public:
  Token(absl::flat_hash_set<uint64_t>& tokens, uint64_t value) : tokens_(&tokens, {value}) {
    tokens.insert(value);
  }
  uint64_t get_value() const { return tokens_.get_deleter().value; }

 private:
  struct Eraser {
    void operator()(absl::flat_hash_set<uint64_t>* tokens) const { tokens->erase(value); }
    uint64_t value;
  };
  std::unique_ptr<absl::flat_hash_set<uint64_t>, Eraser> tokens_;
};

struct Hold {
  StoredReference stored;
  Token token;
  uint64_t epoch = 0;  // ClientState::hold_epoch before the commit.
};

struct InodeUse {
  bool is_open() const { return open_count > 0 || execution_count > 0 || writer_count > 0; }
  bool needs_hold() const { return is_open() || (pin_count > 0 && is_unlinked); }
  StateKind get_hold_kind() const {
    if (writer_count > 0) return StateKind::kWriteHold;
    return execution_count > 0 ? StateKind::kExecutionHold : StateKind::kHold;
  }

  InodeId inode;
  uint64_t pin_count = 0;
  uint64_t open_count = 0;
  // The opens with OpenAccess::kDenyWrite and kWrite, which `open_count` omits. One of the
  // two is 0.
  uint64_t execution_count = 0;
  uint64_t writer_count = 0;
  bool is_unlinked = false;  // By this client.
  // Oldest first. update_holds keeps at most one.
  std::vector<Hold> holds;
  // See the functions of Reference for these two. Each new hold starts with their values.
  uint32_t applied_update_count = 0;
  uint32_t exact_update_count = 0;
  // A hint: the addresses at which announce_change last found the references of all clients.
  std::vector<Address> reference_addresses;
};

// The locks of one owner and kind on one inode.
struct OwnerLocks {
  InodeId inode;
  Token token;
  // What the owner has been granted and has not unlocked. Sorted and disjoint.
  std::vector<FileLock> ranges;
  // Grows with each change whose outcome is unknown. The next change then replaces all stored
  // ranges, after which the earlier one cannot commit.
  uint32_t version = 0;
  uint32_t stored_version = 0;
};

// Coroutines without a waiter, at most one per key.
class TaskGroup {
 public:
  // Does nothing if a task with `key` is running.
  void start(uint64_t key, Task<> task) {
    if (is_running(key)) return;
    (tasks_[key] = std::make_unique<Task<>>(std::move(task)))->start();
  }
  bool is_running(uint64_t key) const {
    const auto entry = tasks_.find(key);
    return entry != tasks_.end() && !entry->second->is_finished();
  }
  void erase_finished_tasks() {
    absl::erase_if(tasks_, [](const auto& entry) { return entry.second->is_finished(); });
  }
  bool is_empty() const { return tasks_.empty(); }
  void clear() { tasks_.clear(); }

 private:
  absl::flat_hash_map<uint64_t, std::unique_ptr<Task<>>> tasks_;
};

// Keys of ClientState::tasks. The task for a client record has that client's nonce, which is
// larger, and that for an inode has its generation.
enum TaskKey : uint64_t { kSweeperTask, kRepairTask, kShutdownTask, kExpirySweepTask };
inline constexpr uint64_t kMinNonce = 4;

struct ClientState {
  // The sweeper starts no step until the result is destroyed.
  auto pause_sweeper() {
    ++sweeper_pause_count;
    return absl::Cleanup([this] { --sweeper_pause_count; });
  }
  bool is_registered() const { return get_lock_id() != ClientId(); }
  // Returns the record that this client's locks and fences belong to.
  ClientId get_lock_id() const { return separate_lock_id.value_or(id); }
  bool owns_record(ClientId client) const {
    return client == id || client == separate_lock_id ||
           std::ranges::count(replaced_ids, client) != 0;
  }
  bool has_overdue_record() const { return id != ClientId() && id.nonce == overdue_nonce; }
  bool has_granted_lock() const {
    return std::ranges::any_of(locks,
                               [](const auto& entry) { return !entry.second.ranges.empty(); });
  }

  ClientId id;
  // Equals `id` once that record is known to be durable.
  ClientId durable_id;
  // The nonces of this client's expired records. Its allocations outlive those.
  absl::flat_hash_set<uint64_t> expired_nonces;
  // A second record, created by a lock call while the node of the first one was unavailable, or
  // left by replace_overdue_record.
  std::optional<ClientId> separate_lock_id;
  // The former values of `id` that get heartbeats, because a hold or an allocation names them.
  std::vector<ClientId> replaced_ids;
  // Of the last attempt to create a record, or 0.
  uint64_t last_nonce = 0;
  // The nonce of `id` while its heartbeat is overdue. Others may then expire that record unnoticed.
  uint64_t overdue_nonce = 0;
  // True once a MountInterface exists, whose writes need gap maps.
  bool is_mount = false;
  // See MountInterface::accept_change_notices.
  bool accepts_change_notices = false;
  // The last value for ClientRecord::uses_fences, and the last one before `fences` was cleared.
  uint64_t fence_sequence = 1;
  uint64_t cleared_fence_sequence = 1;
  // By node: a value that its fence had while the record of get_lock_id existed.
  absl::flat_hash_map<NodeId, uint64_t> fences;
  // By node: how many updates that compare its fence have an unknown outcome.
  absl::flat_hash_map<NodeId, uint64_t> unknown_update_counts;
  absl::flat_hash_set<uint64_t> tokens;

  // By generation. Only update_holds erases entries.
  absl::node_hash_map<uint64_t, InodeUse> inode_uses;
  // The keys of those that have a hold, or are releasing their last one.
  absl::flat_hash_set<uint64_t> held_generations;
  // Grows with each rollback and expiry, which can remove the holds of earlier epochs.
  uint64_t hold_epoch = 0;

  absl::node_hash_map<OwnerKey, OwnerLocks> locks;
  // The owners whose ranges others may have locked. Operations fail until they have unlocked them.
  absl::flat_hash_set<OwnerKey> lost_owners;
  // The generation of the last inode that had a waiter when this client unlocked it.
  uint64_t contended_generation = 0;

  bool needs_repair = false;
  bool needs_expiry_sweep = false;
  // By node: the last nonzero expiry mark that has requested a sweep, and is not cleared yet.
  absl::flat_hash_map<NodeId, uint64_t> expiry_marks;
  uint32_t sweeper_pause_count = 0;

  // The calls of register_client that wait for or hold a key of `registration_mutex`.
  uint32_t registration_count = 0;
  // By node id.
  KeyedMutex registration_mutex;
  // By generation. Each holder takes its deadline before it waits, so no waiter waits beyond its
  // own deadline and one outcome timeout.
  KeyedMutex hold_mutex;
  KeyedMutex lock_mutex;
  TaskGroup tasks;
};

}  // namespace minitx::fs
