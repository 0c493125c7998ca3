// After ESTALE, the kernel repeats an open only once, from the first lookup. So that another mount
// cannot free the file again, lookups of such a name open the file that they find.
#pragma once

#include <map>

#include "mount/context.h"
#include "mount/inode_references.h"

namespace minitx::mount {

class OpenRetries {
 public:
  OpenRetries(Context& context, InodeReferences& references)
      : context_(context), references_(references) {}

  // Call before an open of `name` fails with ESTALE.
  void expect_retry(const Name& name) { name_deadlines_[name] = make_deadline(); }
  bool expects_retry(const Name& name) const { return name_deadlines_.contains(name); }

  // Keeps the inode open until release_inode, or for a timeout if the lookup was not an open's.
  Task<> hold_inode(fs::InodeId inode) {
    const fs::OpenOptions options;
    co_await context_.library.open_inode(inode, options);
    holds_.emplace(inode.generation, Hold{inode, make_deadline()});
    co_return kDone;
  }
  // Ends one hold of the inode, if it has any.
  void release_inode(fs::InodeId inode) {
    if (holds_.extract(inode.generation)) references_.start_close(inode, fs::OpenAccess::kRead);
  }

  // Call periodically.
  void erase_expired_retries() {
    const Clock::Time now = context_.clock.get_time();
    absl::erase_if(name_deadlines_, [now](const auto& entry) { return entry.second <= now; });
    std::erase_if(holds_, [&](const auto& entry) {
      if (entry.second.deadline > now) return false;
      references_.start_close(entry.second.inode, fs::OpenAccess::kRead);
      return true;
    });
  }

  // Two clients that race wait for the same syncs, so without a random delay one can lose each
  // time.
  Task<> delay_next_attempt(Clock::Time attempt_start_time) const {
    constexpr Duration kMaxAttemptDuration = std::chrono::milliseconds(500);
    const Duration duration = context_.clock.get_time() - attempt_start_time;
    return context_.clock.sleep_for(std::min(duration, kMaxAttemptDuration) *
                                    (context_.library.draw_random_number() % 32) / 16);
  }

 private:
  struct Hold {
    fs::InodeId inode;
    Clock::Time deadline;
  };

  Clock::Time make_deadline() const { return context_.clock.get_time() + std::chrono::seconds(2); }

  Context& context_;
  InodeReferences& references_;
  absl::flat_hash_map<Name, Clock::Time> name_deadlines_;
  std::multimap<uint64_t, Hold> holds_;  // By generation.
};

}  // namespace minitx::mount
