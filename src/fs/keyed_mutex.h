// One first-in, first-out mutex for coroutines per key. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <coroutine>
#include <cstdint>
#include <list>

namespace minitx::fs {

class KeyedMutex {
 public:
  class [[nodiscard]] Guard {
   public:
    Guard(KeyedMutex& mutex, uint64_t key) : mutex_(mutex), key_(key) {}
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { mutex_.release(key_); }

   private:
    KeyedMutex& mutex_;
    uint64_t key_;
  };

  // Awaiting the result yields a Guard.
  auto acquire(uint64_t key) {
    struct Awaiter {
      bool await_ready() { return mutex.waiters_.try_emplace(key).second; }
      void await_suspend(std::coroutine_handle<> waiter) { mutex.waiters_[key].push_back(waiter); }
      Guard await_resume() { return {mutex, key}; }

      KeyedMutex& mutex;
      uint64_t key;
    };
    return Awaiter{*this, key};
  }

  // Forgets all waiters, so that they and the holders can be destroyed in any order.
  void close() { waiters_.clear(); }

 private:
  void release(uint64_t key) {
    const auto entry = waiters_.find(key);
    if (entry == waiters_.end()) return;
    if (entry->second.empty()) return waiters_.erase(entry);
    const std::coroutine_handle<> waiter = entry->second.front();
    entry->second.pop_front();
    waiter.resume();
  }

  // Has an entry for each key that is held.
  absl::flat_hash_map<uint64_t, std::list<std::coroutine_handle<>>> waiters_;
};

}  // namespace minitx::fs
