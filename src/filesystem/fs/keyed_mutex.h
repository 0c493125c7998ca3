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
      void await_suspend(std::coroutine_handle<> waiter) {
        mutex.waiters_[key].waiters.push_back(waiter);
      }
      Guard await_resume() { return {mutex, key}; }

      KeyedMutex& mutex;
      uint64_t key;
    };
    return Awaiter{*this, key};
  }

  // Forgets all waiters, so that they and the holders can be destroyed in any order.
  void close() { waiters_.clear(); }

 private:
  struct Queue {
    std::list<std::coroutine_handle<>> waiters;
    // Not null while release resumes the holder. That call also resumes the next one, so that the
    // stack does not grow with the waiters that finish at once.
    bool* is_released = nullptr;
  };

  void release(uint64_t key) {
    for (auto entry = waiters_.find(key); entry != waiters_.end();) {
      Queue& queue = entry->second;
      if (queue.is_released != nullptr) {
        *queue.is_released = true;
        return;
      }
      if (queue.waiters.empty()) return waiters_.erase(entry);
      const std::coroutine_handle<> waiter = queue.waiters.front();
      queue.waiters.pop_front();
      bool is_released = false;
      queue.is_released = &is_released;
      waiter.resume();
      entry = waiters_.find(key);
      if (entry != waiters_.end()) entry->second.is_released = nullptr;
      if (!is_released) return;
    }
  }

  // Has an entry for each key that is held.
  absl::flat_hash_map<uint64_t, Queue> waiters_;
};

}  // namespace minitx::fs
