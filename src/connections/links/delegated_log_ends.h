// The ends of the batches that the delegates of one proxy have accepted for their servers, which
// may not have received them yet. The threads of a proxy share it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "env/quorum_check.h"

namespace minitx {

class DelegatedLogEnds {
 public:
  void store_log_end(BallotTag tag, LogEnd log_end) {
    const std::scoped_lock lock(mutex_);
    log_ends_[tag] = log_end;
  }
  void erase_log_end(BallotTag tag) {
    const std::scoped_lock lock(mutex_);
    log_ends_.erase(tag);
  }
  // Returns LSN 0 if no delegate has a batch for the server with `tag`.
  LogEnd find_log_end(BallotTag tag) {
    const std::scoped_lock lock(mutex_);
    const auto entry = log_ends_.find(tag);
    return entry == log_ends_.end() ? LogEnd() : entry->second;
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<BallotTag, LogEnd> log_ends_;
};

}  // namespace minitx
