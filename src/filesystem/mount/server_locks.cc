// The requests of Server about file locks. The library keeps the locks of all mounts.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "base/file_descriptor.h"
#include "fs/errors.h"
#include "fs/lock_ranges.h"
#include "fs/lock_waits.h"
#include "minitx/fs/parallel.h"
#include "mount/attributes.h"
#include "mount/file_updates.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

constexpr Duration kDeadlockSearchInterval = std::chrono::milliseconds(200);
constexpr Duration kWaitPollDelay = std::chrono::milliseconds(2);
// The longest signal handler after which a call continues the search of the interrupted one.
constexpr Duration kMaxRestartDelay = std::chrono::seconds(1);
constexpr Duration kResetTimeout = std::chrono::milliseconds(100);
// An unavailable node of another locked file must not block the end of a wait.
constexpr Duration kWaitRemovalTimeout = std::chrono::seconds(1);

// Linux detects no deadlock of flock or OFD locks, and a request does not mark the latter.
bool is_posix_lock_wait(const SystemCall& call) {
  return call.number == SYS_fcntl && call.arguments[1] == F_SETLKW;
}

}  // namespace

Task<> Server::get_lock(Request& request, fuse_ino_t node_id, fs::FileLock lock) {
  const NodePointer node = nodes_.get_node(node_id);
  lock.owner = node->get_lock_holder_id({lock.kind, lock.owner});
  std::optional<fs::FileLock> conflict =
      co_await file_system_.find_conflicting_lock(node->get_inode(), lock);
  if (conflict) {
    co_await wait_for_closes(node);
    conflict = co_await file_system_.find_conflicting_lock(node->get_inode(), lock);
  }
  struct flock values = {};
  values.l_type = F_UNLCK;
  if (conflict) values = make_flock(*conflict);
  request.send_reply(fuse_reply_lock, &values);
  co_return kDone;
}

std::vector<fs::OwnerKey> Server::list_held_locks(const LockOwner& owner) const {
  std::vector<fs::OwnerKey> keys;
  for (const auto& [key, locks] : file_system_.get_volume().state.locks) {
    const NodePointer node = nodes_.find_node(0, locks.inode);
    if (node && !locks.ranges.empty() && node->get_lock_holder_id(owner) == std::get<2>(key)) {
      keys.push_back(key);
    }
  }
  return keys;
}

Task<> Server::search_for_deadlock(LockWait wait, std::shared_ptr<DeadlockSearch> search) {
  fs::Volume& volume = file_system_.get_volume();
  const auto store_wait = [&](fs::ProbedTokens& probed_tokens) {
    return fs::store_lock_wait(volume, list_held_locks(wait.owner), wait.node->get_inode(),
                               wait.lock, probed_tokens);
  };
  auto next_time = Clock::now() + (search->is_restart ? Duration::zero() : kDeadlockSearchInterval);
  while (search->request != nullptr) {
    if (Clock::now() >= next_time && !search->has_deadlock && !search->request->is_abandoned()) {
      const SystemCall call = read_system_call(search->request->get_caller().pid);
      if (is_posix_lock_wait(call)) {
        search->may_have_records = true;
        const fs::Result<bool> is_stored = co_await store_wait(search->probed_tokens).capture();
        search->has_deadlock = is_stored.ok() && !*is_stored;
      }
      if (!call.is_running) next_time = Clock::now() + kDeadlockSearchInterval;
    }
    co_await volume.channel.sleep_for(kWaitPollDelay);
  }
  wait.lock.mode = fs::LockMode::kUnlocked;
  fs::ProbedTokens no_tokens;
  while (search->may_have_records) {
    const fs::Result<bool> removed = co_await store_wait(no_tokens).capture();
    search->may_have_records = !is_stopping_ && (removed.error().number == ETIMEDOUT ||
                                                 removed.error().number == EINPROGRESS);
  }
  co_return kDone;
}

Task<> Server::wait_for_lock(Request& request, LockWait wait) {
  fs::Volume& volume = file_system_.get_volume();
  if (has_deadlock(volume.state, lock_waits_, wait)) {
    const SystemCall call = co_await wait_for_system_call(volume, request);
    if (is_posix_lock_wait(call)) {
      co_return fs::make_errno(EDEADLK, "deadlock at inode_number={}",
                               wait.node->get_inode().number);
    }
  }
  const auto position = lock_waits_.insert(lock_waits_.end(), wait);
  const auto search = std::make_shared<DeadlockSearch>(DeadlockSearch{&request});
  if (LockHolder* holder = wait.node->find_lock_holder(wait.owner, wait.lock.owner)) {
    const auto interruption_time = std::exchange(holder->interruption_time, std::nullopt);
    search->is_restart = interruption_time && Clock::now() - *interruption_time < kMaxRestartDelay;
    if (search->is_restart) search->probed_tokens = holder->probed_tokens;
  }
  if (wait.lock.kind == fs::LockKind::kRange && !list_held_locks(wait.owner).empty()) {
    requests_.start_background_task(search_for_deadlock(wait, search));
  }
  const std::function<bool()> is_cancelled = [&] {
    request.record_progress();
    return request.is_interrupted() || is_stopping_ || search->has_deadlock;
  };
  const fs::Result<> locked =
      co_await file_system_.wait_for_lock(wait.node->get_inode(), wait.lock, is_cancelled)
          .capture();
  lock_waits_.erase(position);
  search->request = nullptr;
  const Clock::time_point deadline =
      Clock::now() + std::min(kWaitRemovalTimeout, options_.timeout / 2);
  while (search->may_have_records && Clock::now() < deadline) {
    co_await volume.channel.sleep_for(kWaitPollDelay);
  }
  if (locked.error().number == EINTR && search->has_deadlock) {
    co_return fs::make_errno(EDEADLK, "deadlock at inode_number={}", wait.node->get_inode().number);
  }
  if (locked.error().number == EINTR && is_stopping_) {
    co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  }
  LockHolder* holder = wait.node->find_lock_holder(wait.owner, wait.lock.owner);
  if (locked.error().number == EINTR && holder != nullptr) {
    holder->interruption_time = Clock::now();
    holder->probed_tokens = search->probed_tokens;
  }
  if (!locked.ok()) co_return locked.error();
  co_return kDone;
}

Task<> Server::prepare_lock_change(NodePointer node, fs::FileLock lock,
                                   Clock::time_point grant_time) {
  // An abandoned unlock goes on, and must take effect before the holder's next request.
  const fs::KeyedMutex::Guard guard = co_await holder_mutex_.acquire(lock.owner);
  // The call may release bytes, and their next owner has to see every change made under the lock.
  co_await requests_.wait_for_abandoned_updates(grant_time);
  co_await kernel_cache_.invalidate_pages(node);
  co_await wait_for_writebacks(node);
  if (lock.mode == fs::LockMode::kUnlocked) co_await file_system_.set_lock(node->get_inode(), lock);
  co_return kDone;
}

Task<> Server::report_failed_writebacks(Handle& handle, uint64_t owner_id) {
  const Node& node = *handle.node;
  const uint64_t count = node.failed_writeback_count;
  if (handle.known_failure_count == count ||
      std::exchange(handle.reported_failure_counts[owner_id], count) == count) {
    co_return kDone;
  }
  co_return fs::make_errno(node.last_writeback_error_number,
                           "a writeback has failed: inode_number={}", node.get_inode().number);
}

Task<> Server::take_writeback_error(const Request& request, NodePointer node) {
  if (!node->has_kernel_writeback_error) co_return kDone;
  std::optional<int> error_number;
  // A read that bypasses the page cache returns and clears that error, but leaves it for fsync.
  const FileLocation location = get_file_location(*node, {request.get_caller().pid});
  const std::function<void()> read_byte = [&] {
    try_file_paths(location, [&](const std::string& path) {
      const FileDescriptor reader(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      char byte = 0;
      if (reader.is_open()) error_number = pread(reader.get(), &byte, 1, 0) < 0 ? errno : 0;
      return reader.is_open();
    });
  };
  co_await kernel_cache_.run_on_other_thread(read_byte);
  if (!error_number) co_return kDone;
  node->has_kernel_writeback_error = false;
  if (*error_number != 0) node->fail_next_flush(*error_number);
  co_return kDone;
}

Task<bool> Server::grant_lock(Request& request, LockWait wait, bool waits) {
  const NodePointer& node = wait.node;
  const Clock::time_point previous_grant_time = node->lock_holders.at(wait.owner).grant_time;
  co_await take_writeback_error(request, node);
  if (waits) {
    co_await wait_for_lock(request, wait);
  } else {
    const auto locked = co_await file_system_.set_lock(node->get_inode(), wait.lock).capture();
    if (locked.error().number == EAGAIN) {
      co_await wait_for_closes(node);
      co_await file_system_.set_lock(node->get_inode(), wait.lock);
    } else if (!locked.ok()) {
      co_return locked.error();
    }
  }
  if (node->get_lock_holder_id(wait.owner) != wait.lock.owner) {
    co_await unlock_holder(node->get_inode(), wait.lock.kind, wait.lock.owner, previous_grant_time);
    co_return false;
  }
  co_await revalidate_writable_pages(node);
  const auto refreshed = co_await refresh_kernel_cache(node, /*precedes_reply=*/false).capture();
  co_await kernel_cache_.start_delivery(node, request.get_caller().pid);
  const bool is_reported = refreshed.ok() && request.send_success();
  if (LockHolder* holder = node->find_lock_holder(wait.owner, wait.lock.owner)) {
    if (is_reported && holder->reported_ranges.empty()) holder->grant_time = Clock::now();
    if (is_reported) holder->reported_ranges = fs::apply_lock(holder->reported_ranges, wait.lock);
    if (!is_reported) holder->has_unreported_grant = true;
  }
  if (!refreshed.ok()) co_return refreshed.error();
  co_return true;
}

Task<> Server::undo_unreported_grants(NodePointer node, LockOwner owner, uint64_t holder_id) {
  // The holder's next request waits for this.
  const fs::KeyedMutex::Guard guard = co_await holder_mutex_.acquire(holder_id);
  const auto& locks = file_system_.get_volume().state.locks;
  const fs::OwnerKey key = {node->get_inode().generation, owner.first, holder_id};
  while (LockHolder* holder = node->find_lock_holder(owner, holder_id)) {
    if (!holder->has_unreported_grant || holder->running_request_count > 0 || is_stopping_) break;
    const std::optional<fs::FileLock> change =
        locks.contains(key) ? fs::find_excess_lock(locks.at(key).ranges, holder->reported_ranges)
                            : std::nullopt;
    holder->has_unreported_grant = change.has_value();
    if (!change) break;
    const auto changed = co_await file_system_.set_lock(node->get_inode(), *change).capture();
    const int error_number = changed.error().number;
    if (!changed.ok() && error_number != ETIMEDOUT && error_number != EINPROGRESS) break;
  }
  co_return kDone;
}

Task<> Server::set_lock(Request& request, uint64_t handle_id, fs::FileLock lock, bool waits) {
  const std::shared_ptr<Handle> handle = handles_.at(handle_id);
  const NodePointer& node = handle->node;
  request.set_file(node->id);
  const LockOwner owner = {lock.kind, lock.owner};
  node->delivery.record_request(request.get_caller().pid);
  lock.owner = node->get_lock_holder_id(owner);
  if (lock.owner != 0) {
    const Clock::time_point grant_time = node->lock_holders.at(owner).grant_time;
    request.set_lock_grant_time(grant_time);
    co_await prepare_lock_change(node, lock, grant_time);
  }
  if (lock.mode == fs::LockMode::kUnlocked) {
    bool may_have_stores = handle->is_read_write;
    if (LockHolder* holder = node->find_lock_holder(owner, lock.owner)) {
      // An exclusive flock needs no writable descriptor.
      for (const fs::FileLock& range : holder->reported_ranges) {
        if (range.mode == fs::LockMode::kExclusive) may_have_stores = true;
      }
      holder->reported_ranges = fs::apply_lock(holder->reported_ranges, lock);
    }
    co_await announce_changes(request, node);
    if (may_have_stores) co_await report_failed_writebacks(*handle, owner.second);
    request.send_success();
    co_return kDone;
  }
  while (!request.is_abandoned()) {
    LockHolder& holder = node->lock_holders[owner];
    if (holder.id == 0) holder.id = ++last_lock_holder_id_;
    holder.handle_id = handle_id;
    lock.owner = holder.id;
    ++holder.running_request_count;
    const LockWait wait = {node, owner, lock};
    const fs::Result<bool> is_granted = co_await grant_lock(request, wait, waits).capture();
    if (LockHolder* current = node->find_lock_holder(owner, lock.owner)) {
      --current->running_request_count;
      requests_.start_background_task(undo_unreported_grants(node, owner, lock.owner));
    }
    if (!is_granted.ok()) co_return is_granted.error();
    if (*is_granted) break;
  }
  co_return kDone;
}

Task<> Server::release_locks(NodePointer node, LockOwner owner) {
  const uint64_t holder_id = node->get_lock_holder_id(owner);
  const Clock::time_point grant_time =
      holder_id != 0 ? node->lock_holders.at(owner).grant_time : Clock::now();
  node->lock_holders.erase(owner);
  co_await wait_for_writebacks(node);
  co_return co_await unlock_holder(node->get_inode(), owner.first, holder_id, grant_time);
}

Task<> Server::close_locked_file(NodePointer node, std::vector<LockOwner> owners) {
  const auto position = closing_generations_.insert(node->get_inode().generation);
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return release_locks(node, owners[index]);
  };
  (void)co_await fs::run_in_parallel(owners.size(), owners.size(), make_task).capture();
  closing_generations_.erase(position);
  // This ends the lease, for which another mount's lock call may be waiting.
  co_return co_await file_system_.close_inode(node->get_inode());
}

Task<> Server::unlock_holder(fs::InodeId inode, fs::LockKind kind, uint64_t holder_id,
                             Clock::time_point grant_time) {
  co_await requests_.wait_for_abandoned_updates(grant_time);
  const fs::FileLock unlock = {.kind = kind, .mode = fs::LockMode::kUnlocked, .owner = holder_id};
  co_return co_await file_system_.set_lock(inode, unlock);
}

Task<> Server::flush(Request& request, uint64_t handle_id, uint64_t owner_id) {
  const std::shared_ptr<Handle> handle = handles_.at(handle_id);
  const NodePointer& node = handle->node;
  const LockOwner owner = {fs::LockKind::kRange, owner_id};
  if (node->lock_holders.contains(owner)) {
    request.set_lock_grant_time(node->lock_holders.at(owner).grant_time);
    co_await release_locks(node, owner);
  }
  const bool fails = std::exchange(node->fails_next_flush, false);
  if (handle->is_read_write) co_await report_failed_writebacks(*handle, owner_id);
  if (fails) co_return node->writeback_error;
  co_await announce_changes(request, node);
  // The descriptor of reset_kernel_size would make an umount after this close fail.
  const Clock::time_point deadline = Clock::now() + std::min(kResetTimeout, options_.timeout / 2);
  while (node->kernel_size.awaits_reset && Clock::now() < deadline) {
    co_await file_system_.get_volume().channel.sleep_for(kWaitPollDelay);
  }
  request.send_success();
  co_return kDone;
}

}  // namespace minitx::mount
