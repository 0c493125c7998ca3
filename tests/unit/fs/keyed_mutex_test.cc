#include "fs/keyed_mutex.h"

#include <gtest/gtest.h>

#include <deque>

#include "minitx/fs/task.h"

namespace minitx::fs {
namespace {

Task<> count_under_mutex(KeyedMutex& mutex, size_t index, size_t& count) {
  const KeyedMutex::Guard guard = co_await mutex.acquire(1);
  EXPECT_EQ(count++, index);
  co_return kDone;
}

TEST(KeyedMutexTest, ManyWaitersRunInOrderWithoutRecursion) {
  constexpr size_t kWaiterCount = 200'000;
  KeyedMutex mutex;
  size_t count = 0;
  std::deque<Task<>> tasks;
  {
    auto awaiter = mutex.acquire(1);
    ASSERT_TRUE(awaiter.await_ready());
    const KeyedMutex::Guard guard = awaiter.await_resume();
    for (size_t index = 0; index < kWaiterCount; ++index) {
      tasks.emplace_back(count_under_mutex(mutex, index, count)).start();
    }
    EXPECT_EQ(count, 0);
  }
  EXPECT_EQ(count, kWaiterCount);
  EXPECT_TRUE(mutex.acquire(1).await_ready());
}

}  // namespace
}  // namespace minitx::fs
