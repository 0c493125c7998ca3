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

  std::atomic<BallotTag> tag;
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

 private:
  PublishedTag& memory_;
  bool is_locked_ = false;
};

}  // namespace minitx
