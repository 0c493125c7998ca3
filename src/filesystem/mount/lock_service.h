// Serves the requests about the locks of regular files: flock, and the POSIX and OFD locks of
// fcntl.
#pragma once

#include "mount/close_markers.h"
#include "mount/context.h"
#include "mount/kernel_cache.h"
#include "mount/lock_holders.h"
#include "mount/lock_waiter.h"

namespace minitx::mount {

class LockService {
 public:
  LockService(Context& context, KernelCache& cache) : context_(context), cache_(cache) {
    context.requests.set_failed_walk_handler(
        [this](const Caller& caller) { record_failed_walk(caller); });
    context.requests.set_walk_timeout_check([this](const Caller& caller, Clock::Time start_time) {
      return has_unprotected_journal(caller, start_time);
    });
    context.requests.set_update_check(
        [this](const Caller& caller) { return check_update(caller); });
  }

  // Call before a read or write. SQLite takes a failed stat under its lock for the absence of a
  // journal, so this returns ENOLCK until that process has released its locks of the inode. All
  // connections of a process share one lock, whatever their threads and descriptors.
  std::optional<fs::Error> check_failed_walks(const Caller& caller, fs::InodeId inode,
                                              HandleId handle_id) const;

  // In these two, `lock.owner` is the kernel's id.
  Task<> get_lock(Request& request, FuseNodeId node_id, fs::FileLock lock);
  Task<> set_lock(Request& request, FuseNodeId node_id, HandleId handle_id, fs::FileLock lock,
                  bool waits);

  // Call when the process with `owner_id` closes a descriptor. It releases that process's locks.
  Task<> release_process_locks(fs::InodeId inode, HandleId handle_id, uint64_t owner_id);
  // Call when the last descriptor of a handle is closed. It releases the flock and OFD locks.
  Task<> release_handle_locks(fs::InodeId inode, HandleId handle_id);

  // Call periodically.
  void remove_expired_markers() { close_markers_.remove_expired_markers(); }

 private:
  struct JournalScan {
    Clock::Time start_time = Clock::Time::min();
    JournalUse use = JournalUse::kNone;
    uint32_t waiter_count = 0;
  };

  void record_failed_walk(const Caller& caller);
  // After a failed stat, SQLite also removes or empties journals before it next reads the database.
  // So this returns ENOLCK for each update of that thread, while its process has a lock of SQLite.
  std::optional<fs::Error> check_update(const Caller& caller);
  // Returns whether the caller may be in SQLite's recovery, and check_update would not keep it from
  // removing its journal. That journal is open during each stat on which its removal depends.
  Task<bool> has_unprotected_journal(Caller caller, Clock::Time min_scan_time);
  // Returns null if the owner has no lock on the inode.
  HolderPointer find_holder(fs::InodeId inode, const LockOwner& owner) const;
  HolderPointer find_or_add_holder(fs::InodeId inode, const LockOwner& owner);
  std::vector<HolderPointer> list_holders(fs::InodeId inode, HandleId handle_id) const;

  // Precedes each change of a holder's locks. If `lock` is an unlock, this also applies it.
  Task<> prepare_lock_change(HolderPointer holder, fs::FileLock lock);
  Task<fs::Attributes> try_lock(fs::InodeId inode, fs::FileLock lock);
  Task<> acquire_lock(Request& request, NodePointer node, HolderPointer holder, fs::FileLock lock,
                      bool waits);
  Task<> undo_unreported_grants(HolderPointer holder);
  Task<> close_holder(HolderPointer holder);

  Context& context_;
  KernelCache& cache_;
  LockHolders holders_;
  // Includes each holder with locks and LockHolder::failed_thread_ids.
  std::set<HolderPointer> failed_holders_;
  // Both by process id.
  std::map<uint32_t, JournalScan> journal_scans_;
  fs::KeyedMutex journal_scan_mutex_;
  uint64_t last_holder_id_ = 0;
  fs::KeyedMutex holder_mutex_;  // By LockHolder::id.
  LockWaiter waiter_ = {context_, holders_};
  CloseMarkers close_markers_ = CloseMarkers(context_);
};

}  // namespace minitx::mount
