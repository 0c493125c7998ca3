#include "runtime/published_tag.h"

#include <linux/futex.h>

namespace minitx {

BallotTag PublishedTag::load_tag() const {
  const BallotTag value = tag;
  const int futex_word = __atomic_load_n(&owner_mutex.__data.__lock, __ATOMIC_SEQ_CST);
  return (futex_word & FUTEX_TID_MASK) == 0 ? 0 : value;
}

TagPublisher::TagPublisher(PublishedTag& memory) : memory_(memory) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  // The initialization fails on a kernel without robust futexes.
  is_locked_ = pthread_mutex_init(&memory.owner_mutex, &attributes) == 0 &&
               pthread_mutex_trylock(&memory.owner_mutex) == 0;
  pthread_mutexattr_destroy(&attributes);
}

TagPublisher::~TagPublisher() {
  memory_.tag = 0;
  if (is_locked_) pthread_mutex_unlock(&memory_.owner_mutex);
}

}  // namespace minitx
