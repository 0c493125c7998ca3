#include "mount/lock_service.h"

#include <absl/algorithm/container.h>

namespace minitx::mount {
namespace {

// LockService::undo_unreported_grants cannot undo such a request.
bool may_weaken_locks(const LockHolder& holder, const fs::FileLock& lock) {
  if (holder.reported_ranges.empty()) return false;
  // A conversion of flock releases the old lock before it waits.
  return lock.kind == fs::LockKind::kWholeFile ||
         fs::find_excess_lock(holder.reported_ranges, fs::apply_lock(holder.reported_ranges, lock));
}

// `process_id` is the caller's, if /proc shows it.
bool may_own_locks(const Caller& caller, std::optional<uint32_t> process_id,
                   const LockHolder& holder) {
  if (process_id) return holder.process_id == *process_id;
  return (caller.thread_id == kUnknownThreadId) == (holder.process_id == 0);
}

bool has_failed_walk(const LockHolder& holder) {
  return !holder.failed_thread_ids.empty() && !holder.reported_ranges.empty();
}

// SQLite's file format reserves these bytes for its locks. Other programs keep a lock, as that of a
// pid file, for their whole life, and must not lose all updates with one failed lookup.
bool is_sqlite_lock(const fs::FileLock& lock) {
  constexpr uint64_t kFirstOffset = uint64_t{1} << 30;
  constexpr uint64_t kByteCount = 512;
  return lock.first_offset >= kFirstOffset && lock.last_offset < kFirstOffset + kByteCount;
}

// SQLite reports EIO from a read as a corrupt database.
fs::Error make_failed_walk_error(const LockHolder& holder) {
  return fs::make_errno(
      ENOLCK, "a lookup has failed under an fcntl lock, which must be released: inode_number={}",
      holder.inode.number);
}

}  // namespace

HolderPointer LockService::find_holder(fs::InodeId inode, const LockOwner& owner) const {
  const auto entry = holders_.find({inode.generation, owner});
  return entry != holders_.end() ? entry->second : nullptr;
}

HolderPointer LockService::find_or_add_holder(fs::InodeId inode, const LockOwner& owner) {
  HolderPointer& holder = holders_[{inode.generation, owner}];
  if (!holder) {
    holder = std::make_shared<LockHolder>(LockHolder{.id = ++last_holder_id_,
                                                     .inode = inode,
                                                     .owner = owner,
                                                     .grant_time = context_.clock.get_time()});
  }
  return holder;
}

std::vector<HolderPointer> LockService::list_holders(fs::InodeId inode, HandleId handle_id) const {
  std::vector<HolderPointer> holders;
  for (auto entry = holders_.lower_bound({inode.generation, {}});
       entry != holders_.end() && entry->first.first == inode.generation; ++entry) {
    if (entry->second->handle_id == handle_id) holders.push_back(entry->second);
  }
  return holders;
}

void LockService::record_failed_walk(const Caller& caller) {
  const std::optional<uint32_t> process_id = context_.kernel.find_process_id(caller.thread_id);
  for (const auto& [key, holder] : holders_) {
    if (holder->owner.first != fs::LockKind::kRange || !may_own_locks(caller, process_id, *holder))
      continue;
    holder->failed_thread_ids.insert(caller.thread_id);
    failed_holders_.insert(holder);
    for (const NodePointer& node : context_.nodes.list_open_nodes(holder->inode)) {
      node->is_uncacheable = true;
      if (std::exchange(node->kernel.has_unexpired_attributes, false))
        context_.kernel.expire_attributes(node->id);
    }
  }
}

std::optional<fs::Error> LockService::check_failed_walks(const Caller& caller, fs::InodeId inode,
                                                         HandleId handle_id) const {
  for (const HolderPointer& holder : failed_holders_) {
    if (holder->inode == inode && has_failed_walk(*holder) &&
        (holder->handle_id == handle_id ||
         may_own_locks(caller, context_.kernel.find_process_id(caller.thread_id), *holder))) {
      return make_failed_walk_error(*holder);
    }
  }
  return std::nullopt;
}

std::optional<fs::Error> LockService::check_update(const Caller& caller) {
  std::erase_if(failed_holders_, [](const auto& holder) { return !has_failed_walk(*holder); });
  for (const HolderPointer& holder : failed_holders_) {
    if (holder->failed_thread_ids.contains(caller.thread_id) &&
        absl::c_any_of(holder->reported_ranges, is_sqlite_lock)) {
      return make_failed_walk_error(*holder);
    }
  }
  return std::nullopt;
}

Task<bool> LockService::has_unprotected_journal(Caller caller, Clock::Time min_scan_time) {
  const std::optional<uint32_t> process_id = context_.kernel.find_process_id(caller.thread_id);
  if (!process_id) co_return false;
  // The threads of a process share one scan, which is needed only while one of them waits for it.
  JournalScan& scan = journal_scans_[*process_id];
  ++scan.waiter_count;
  const fs::KeyedMutex::Guard guard = co_await journal_scan_mutex_.acquire(*process_id);
  if (scan.start_time < min_scan_time) {
    scan.start_time = context_.clock.get_time();
    scan.use = co_await context_.kernel.find_journal_use(caller.thread_id);
  }
  const JournalUse use = scan.use;
  if (--scan.waiter_count == 0) journal_scans_.erase(*process_id);
  if (use != JournalUse::kOnlyThisMount) co_return use != JournalUse::kNone;
  co_return absl::c_none_of(holders_, [&](const auto& entry) {
    const LockHolder& holder = *entry.second;
    return holder.owner.first == fs::LockKind::kRange && holder.process_id == *process_id &&
           absl::c_any_of(holder.reported_ranges, is_sqlite_lock);
  });
}

Task<> LockService::get_lock(Request& request, FuseNodeId node_id, fs::FileLock lock) {
  const fs::InodeId inode = context_.nodes.get_node(node_id)->get_inode_id();
  const HolderPointer holder = find_holder(inode, {lock.kind, lock.owner});
  lock.owner = holder ? holder->id : 0;
  LockReply reply;
  reply.conflict = co_await context_.file_system.find_conflicting_lock(inode, lock);
  if (reply.conflict) {
    co_await close_markers_.wait_for_closes(inode);
    reply.conflict = co_await context_.file_system.find_conflicting_lock(inode, lock);
  }
  request.send_reply(reply);
  co_return kDone;
}

Task<> LockService::prepare_lock_change(HolderPointer holder, fs::FileLock lock) {
  // An abandoned unlock goes on, and must take effect before the holder's next request.
  const fs::KeyedMutex::Guard guard = co_await holder_mutex_.acquire(holder->id);
  // The call may release bytes, and their next owner has to see every change made under the lock.
  co_await context_.requests.wait_for_abandoned_updates_since(holder->grant_time);
  if (lock.mode != fs::LockMode::kUnlocked) co_return kDone;
  lock.owner = holder->id;
  co_await context_.file_system.set_lock(holder->inode, lock);
  holder->reported_ranges = fs::apply_lock(holder->reported_ranges, lock);
  co_return kDone;
}

Task<fs::Attributes> LockService::try_lock(fs::InodeId inode, fs::FileLock lock) {
  const auto locked = co_await context_.library.acquire_lock(inode, lock).capture();
  if (locked.ok()) co_return *locked;
  if (locked.error().number != EAGAIN) co_return locked.error();
  co_await close_markers_.wait_for_closes(inode);
  co_return co_await context_.library.acquire_lock(inode, lock);
}

Task<> LockService::acquire_lock(Request& request, NodePointer node, HolderPointer holder,
                                 fs::FileLock lock, bool waits) {
  lock.owner = holder->id;
  auto grant = waits ? waiter_.wait_for_lock(request, holder, lock) : try_lock(holder->inode, lock);
  const fs::Attributes attributes = co_await grant;
  co_await cache_.apply_attributes(node, request.make_observation(attributes));
  if (holder->is_closed || !request.send_success()) co_return kDone;
  if (holder->reported_ranges.empty()) {
    holder->grant_time = context_.clock.get_time();
    holder->failed_thread_ids.clear();
  }
  holder->reported_ranges = fs::apply_lock(holder->reported_ranges, lock);
  co_return kDone;
}

Task<> LockService::undo_unreported_grants(HolderPointer holder) {
  const fs::KeyedMutex::Guard guard = co_await holder_mutex_.acquire(holder->id);
  while (holder->running_request_count == 0 && !context_.is_stopping) {
    const std::optional<fs::FileLock> change = fs::find_excess_lock(
        context_.library.get_granted_ranges(holder->get_key()), holder->reported_ranges);
    if (!change) break;
    const auto changed = co_await context_.file_system.set_lock(holder->inode, *change).capture();
    if (!changed.ok() && !is_outage(changed.error())) break;
  }
  co_return kDone;
}

Task<> LockService::set_lock(Request& request, FuseNodeId node_id, HandleId handle_id,
                             fs::FileLock lock, bool waits) {
  const NodePointer node = context_.nodes.get_node(node_id);
  const LockOwner owner = {lock.kind, lock.owner};
  const HolderPointer previous_holder = find_holder(node->get_inode_id(), owner);
  if (waits && lock.mode != fs::LockMode::kUnlocked) request.accept_handled_signals();
  if (previous_holder) {
    if (may_weaken_locks(*previous_holder, lock)) request.record_other_effect();
    co_await prepare_lock_change(previous_holder, lock);
  }
  if (lock.mode == fs::LockMode::kUnlocked) request.send_success();
  // This repeats if another thread of the owner has closed a descriptor of the file meanwhile.
  while (!request.has_reply()) {
    const HolderPointer holder = find_or_add_holder(node->get_inode_id(), owner);
    holder->handle_id = handle_id;
    holder->process_id = lock.process_id;
    ++holder->running_request_count;
    const fs::Result<> acquired =
        co_await acquire_lock(request, node, holder, lock, waits).capture();
    --holder->running_request_count;
    context_.requests.start_background_task(undo_unreported_grants(holder));
    if (!acquired.ok()) co_return acquired.error();
    if (holder->is_closed) co_await close_holder(holder);
  }
  co_return kDone;
}

// The holder ends at the call, and the result releases its locks.
Task<> LockService::close_holder(HolderPointer holder) {
  if (!std::exchange(holder->is_closed, true)) {
    holders_.erase({holder->inode.generation, holder->owner});
  }
  holder->reported_ranges.clear();
  const fs::FileLock unlock = {.kind = holder->owner.first};
  return prepare_lock_change(std::move(holder), unlock);
}

Task<> LockService::release_process_locks(fs::InodeId inode, HandleId handle_id,
                                          uint64_t owner_id) {
  const HolderPointer holder = find_holder(inode, {fs::LockKind::kRange, owner_id});
  if (holder) co_await close_holder(holder);
  const bool has_locks = absl::c_any_of(list_holders(inode, handle_id), [](const auto& other) {
    return !other->reported_ranges.empty();
  });
  if (has_locks) co_await close_markers_.add_marker(inode, handle_id);
  co_return kDone;
}

Task<> LockService::release_handle_locks(fs::InodeId inode, HandleId handle_id) {
  // All holders end before the first wait, because the kernel can now reuse their ids.
  std::list<Task<>> unlocks;
  for (const HolderPointer& holder : list_holders(inode, handle_id)) {
    unlocks.push_back(close_holder(holder));
  }
  // An unlock that leaves no lock takes effect even if it fails.
  for (Task<>& unlock : unlocks) (void)co_await unlock.capture();
  co_return co_await close_markers_.remove_marker(handle_id);
}

}  // namespace minitx::mount
