// Recognizes the lookup of a rename's new name.
//
// Without a cache timeout, the kernel requests the attributes of a directory for its permission
// check before each step of a path. Only a rename looks up two names with no such request between.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <optional>
#include <utility>

#include "mount/node_table.h"

namespace minitx::mount {

struct RenameSource {
  Name name;
  fs::InodeId directory;
  fs::InodeId inode;
};

// The first name that each thread has found since its last getattr request.
class RenameSources {
 public:
  void record_source(pid_t thread_id, RenameSource source) {
    // All callers outside the mount's PID namespace have thread_id 0.
    if (thread_id != 0) entries_[thread_id] = {std::move(source), Clock::now()};
  }
  void erase_source(pid_t thread_id) { entries_.erase(thread_id); }
  // Returns std::nullopt unless a lookup of `name` by this thread is that of a rename's new name.
  std::optional<RenameSource> find_source(pid_t thread_id, const Name& name) const {
    const auto entry = entries_.find(thread_id);
    if (entry == entries_.end() || entry->second.source.name == name) return std::nullopt;
    return entry->second.source;
  }
  // Call periodically. The exit of a thread sends no request.
  void erase_expired_sources() {
    const Clock::time_point min_time = Clock::now() - kMaxAge;
    absl::erase_if(entries_, [&](const auto& entry) { return entry.second.time < min_time; });
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Duration kMaxAge = std::chrono::minutes(1);

  struct Entry {
    RenameSource source;
    Clock::time_point time;
  };

  absl::flat_hash_map<pid_t, Entry> entries_;
};

}  // namespace minitx::mount
