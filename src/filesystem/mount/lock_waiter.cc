#include "mount/lock_waiter.h"

#include <absl/algorithm/container.h>

namespace minitx::mount {
namespace {

constexpr Duration kSearchInterval = std::chrono::milliseconds(200);
constexpr Duration kPollDelay = std::chrono::milliseconds(2);
// The longest signal handler after which a call continues the search of the interrupted one.
constexpr Duration kMaxRestartDelay = std::chrono::seconds(1);
// An unavailable node of another locked file must not block the end of a wait.
constexpr Duration kRecordRemovalTimeout = std::chrono::seconds(1);

fs::Error make_deadlock_error(fs::InodeId inode) {
  return fs::make_errno(EDEADLK, "deadlock at inode_number={}", inode.number);
}

}  // namespace

std::vector<fs::OwnerKey> LockWaiter::list_held_locks(const LockOwner& owner) const {
  std::vector<fs::OwnerKey> keys;
  for (const auto& [key, holder] : holders_) {
    if (holder->owner == owner && !context_.library.get_granted_ranges(holder->get_key()).empty()) {
      keys.push_back(holder->get_key());
    }
  }
  return keys;
}

bool LockWaiter::is_blocked_by(const Wait& wait, const LockOwner& owner) const {
  const auto entry = holders_.find({wait.holder->inode.generation, owner});
  return owner != wait.holder->owner && entry != holders_.end() &&
         absl::c_any_of(
             context_.library.get_granted_ranges(entry->second->get_key()),
             [&](const fs::FileLock& range) { return fs::are_conflicting(range, wait.lock); });
}

bool LockWaiter::has_local_deadlock(const Wait& wait) const {
  std::vector<const Wait*> pending = {&wait};
  absl::flat_hash_set<const Wait*> visited;
  while (!pending.empty()) {
    const Wait& current = *pending.back();
    pending.pop_back();
    if (is_blocked_by(current, wait.holder->owner)) return true;
    for (const Wait* other : waits_) {
      if (other->is_active() && is_blocked_by(current, other->holder->owner) &&
          visited.insert(other).second) {
        pending.push_back(other);
      }
    }
  }
  return false;
}

Task<> LockWaiter::search_across_mounts(std::shared_ptr<Wait> wait) {
  const auto store_wait = [&](const fs::FileLock& lock, fs::ProbedTokens& probed_tokens) {
    return context_.library.store_lock_wait(list_held_locks(wait->holder->owner),
                                            wait->holder->inode, lock, probed_tokens);
  };
  while (wait->is_active()) {
    if (context_.clock.get_time() >= wait->next_search_time && !wait->has_deadlock) {
      wait->may_have_records = true;
      const auto is_stored = co_await store_wait(wait->lock, wait->probed_tokens).capture();
      wait->has_deadlock = is_stored.ok() && !*is_stored;
      wait->next_search_time = context_.clock.get_time() + kSearchInterval;
    }
    co_await context_.clock.sleep_for(kPollDelay);
  }
  fs::FileLock no_lock = wait->lock;
  no_lock.mode = fs::LockMode::kUnlocked;
  fs::ProbedTokens no_tokens;
  while (wait->may_have_records) {
    const fs::Result<bool> removed = co_await store_wait(no_lock, no_tokens).capture();
    wait->may_have_records = !context_.is_stopping && is_outage(removed.error());
  }
  co_return kDone;
}

Task<fs::Attributes> LockWaiter::wait_for_lock(Request& request, HolderPointer holder,
                                               fs::FileLock lock) {
  const Clock::Time start_time = context_.clock.get_time();
  const auto wait = std::make_shared<Wait>(Wait{.request = &request,
                                                .holder = holder,
                                                .lock = lock,
                                                .next_search_time = start_time + kSearchInterval});
  // The next signal may end a repeated call soon, so its search starts at once.
  if (const auto interruption_time = std::exchange(holder->interruption_time, std::nullopt);
      interruption_time && start_time - *interruption_time < kMaxRestartDelay) {
    wait->probed_tokens = holder->probed_tokens;
    wait->next_search_time = start_time;
  }
  if (lock.kind == fs::LockKind::kRange && !list_held_locks(holder->owner).empty()) {
    if (has_local_deadlock(*wait)) co_return make_deadlock_error(holder->inode);
    context_.requests.start_background_task(search_across_mounts(wait));
  }
  const auto position = waits_.insert(waits_.end(), wait.get());
  const std::function<bool()> is_cancelled = [&] {
    request.restart_timeout();
    return request.is_interrupted() || context_.is_stopping || wait->has_deadlock;
  };
  const auto locked =
      co_await context_.library.wait_for_lock(holder->inode, lock, is_cancelled).capture();
  waits_.erase(position);
  wait->is_finished = true;
  const std::function<bool()> has_no_records = [&] { return !wait->may_have_records; };
  const Duration timeout = std::min(kRecordRemovalTimeout, context_.options.timeout / 2);
  co_await context_.clock.wait_until(has_no_records, timeout);

  if (locked.ok()) co_return *locked;
  if (locked.error().number != EINTR) co_return locked.error();
  if (wait->has_deadlock) co_return make_deadlock_error(holder->inode);
  if (context_.is_stopping) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  holder->interruption_time = context_.clock.get_time();
  holder->probed_tokens = wait->probed_tokens;
  co_return locked.error();
}

}  // namespace minitx::mount
