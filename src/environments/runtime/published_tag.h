// A BallotTag in shared memory, which the proxy reads without a message to the replica.
//
// The owner holds a robust mutex, which the kernel marks when the owner dies, before it releases
// the lock of the data directory. So no tag is visible once a later process could promise a ballot.
#pragma once

#include <pthread.h>

#include <atomic>

#include "env/quorum_check.h"

namespace minitx {

// Zero-initialized.
struct alignas(64) PublishedTag {
  // Returns 0 unless a living TagPublisher has set the tag. Follows no pointer of the owner.
  BallotTag load_tag() const;
  LogEnd load_log_end() const { return {end_lsn, end_digest}; }

  std::atomic<BallotTag> tag;
  std::atomic<uint64_t> end_lsn;
  std::atomic<uint32_t> end_digest;
  pthread_mutex_t owner_mutex;
};

// One thread must create and destroy it, and `memory` must outlive it.
class TagPublisher {
 public:
  explicit TagPublisher(PublishedTag& memory);
  TagPublisher(const TagPublisher&) = delete;
  TagPublisher& operator=(const TagPublisher&) = delete;
  ~TagPublisher();

  void store_tag(BallotTag tag) { memory_.tag = is_locked_ ? tag : 0; }
  // Call it after store_tag, so that no reader combines it with an earlier tag.
  void store_log_end(LogEnd log_end) {
    memory_.end_lsn.store(log_end.lsn, std::memory_order_release);
    memory_.end_digest.store(log_end.digest, std::memory_order_release);
  }

 private:
  PublishedTag& memory_;
  bool is_locked_ = false;
};

}  // namespace minitx
