// Waits for file locks, and detects deadlocks among range locks, within this mount and across
// mounts. A request does not tell an OFD lock from a POSIX lock, so both kinds can get EDEADLK.
#pragma once

#include <list>

#include "mount/context.h"
#include "mount/lock_holders.h"

namespace minitx::mount {

class LockWaiter {
 public:
  LockWaiter(Context& context, const LockHolders& holders) : context_(context), holders_(holders) {}

  // Returns the attributes at the grant. A signal ends the wait at once, and the timeout never.
  Task<fs::Attributes> wait_for_lock(Request& request, HolderPointer holder, fs::FileLock lock);

 private:
  // The waiting call and its search across mounts share this state.
  struct Wait {
    // In an outage, the library's call outlasts the reply to an interrupted request.
    bool is_active() const { return !is_finished && !request->has_reply(); }

    const Request* request = nullptr;  // Valid until `is_finished`.
    HolderPointer holder;
    fs::FileLock lock;
    fs::ProbedTokens probed_tokens;
    Clock::Time next_search_time;
    bool is_finished = false;
    bool may_have_records = false;
    bool has_deadlock = false;
  };

  std::vector<fs::OwnerKey> list_held_locks(const LockOwner& owner) const;
  bool is_blocked_by(const Wait& wait, const LockOwner& owner) const;
  // Returns whether `wait` depends, through the waits of this mount, on a lock of its own owner.
  bool has_local_deadlock(const Wait& wait) const;
  Task<> search_across_mounts(std::shared_ptr<Wait> wait);

  Context& context_;
  const LockHolders& holders_;
  std::list<const Wait*> waits_;
};

}  // namespace minitx::mount
