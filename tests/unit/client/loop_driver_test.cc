#include "client/loop_driver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

namespace minitx {
namespace {

// The parameter is use_background_thread.
class LoopDriverTest : public testing::TestWithParam<bool> {
 protected:
  ~LoopDriverTest() override { driver_->stop(driver_->lock()); }

  // Blocks until a timer has set a flag, and returns the thread that ran the timer.
  std::thread::id wait_for_timer(Duration delay) {
    LoopDriver::Lock lock = driver_->lock();
    bool is_done = false;
    std::thread::id thread_id;
    EventLoop& loop = driver_->get_loop();
    loop.start_timer(loop.read_clock() + delay, [&] {
      thread_id = std::this_thread::get_id();
      driver_->set_flag(is_done);
    });
    driver_->wait_for_flag(lock, is_done, Duration::max());
    EXPECT_TRUE(is_done);
    return thread_id;
  }

  const std::shared_ptr<LoopDriver> driver_ = *LoopDriver::create(GetParam());
};

TEST_P(LoopDriverTest, BlockedCallerRunsTheLoopItself) {
  EXPECT_EQ(wait_for_timer(1ms), std::this_thread::get_id());
}

TEST_P(LoopDriverTest, WaitEndsAtItsTimeout) {
  LoopDriver::Lock lock = driver_->lock();
  const TimePoint start_time = driver_->get_loop().read_clock();
  const bool never_set = false;
  driver_->wait_for_flag(lock, never_set, 5ms);
  EXPECT_GE(driver_->get_loop().read_clock() - start_time, 5ms);
}

TEST_P(LoopDriverTest, ConcurrentCallersLoseNoWakeUp) {
  std::vector<std::future<void>> threads(8);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (int index = 0; index < 1000; ++index) wait_for_timer(index % 7 * 5us);
    });
  }
}

TEST_P(LoopDriverTest, CallbackRunsWithoutTheMutexAndNotInsideFlush) {
  bool is_done = false;
  std::thread::id callback_thread_id;
  LoopDriver::Lock lock = driver_->lock();
  driver_->queue_callback(this, [&] {
    const LoopDriver::Lock callback_lock = driver_->lock();
    EXPECT_TRUE(driver_->is_in_callback());
    callback_thread_id = std::this_thread::get_id();
    driver_->set_flag(is_done);
  });
  driver_->flush();
  EXPECT_FALSE(is_done);
  driver_->wait_for_flag(lock, is_done, Duration::max());
  EXPECT_EQ(callback_thread_id != std::this_thread::get_id(), GetParam());
}

TEST_P(LoopDriverTest, CancelRemovesOnlyTheOwnersCallbacks) {
  bool is_done = false;
  const int other_owner = 0;
  LoopDriver::Lock lock = driver_->lock();
  driver_->queue_callback(this, [] { ADD_FAILURE() << "a cancelled callback ran"; });
  driver_->queue_callback(&other_owner, [&] {
    const LoopDriver::Lock callback_lock = driver_->lock();
    driver_->set_flag(is_done);
  });
  EXPECT_EQ(driver_->cancel_callbacks(lock, this).size(), 1);
  driver_->wait_for_flag(lock, is_done, Duration::max());
}

INSTANTIATE_TEST_SUITE_P(BackgroundThread, LoopDriverTest, testing::Bool());

TEST(BackgroundThreadTest, CancelWaitsForTheRunningCallback) {
  const std::shared_ptr<LoopDriver> driver = *LoopDriver::create(true);
  std::promise<void> started;
  std::atomic<bool> has_finished = false;
  LoopDriver::Lock lock = driver->lock();
  driver->queue_callback(&started, [&] {
    started.set_value();
    std::this_thread::sleep_for(20ms);
    has_finished = true;
  });
  lock.unlock();
  started.get_future().wait();
  lock.lock();
  EXPECT_TRUE(driver->cancel_callbacks(lock, &started).empty());
  EXPECT_TRUE(has_finished);
  driver->stop(std::move(lock));
}

}  // namespace
}  // namespace minitx
