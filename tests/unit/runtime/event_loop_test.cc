#include <condition_variable>
#include <csignal>
#include <map>
#include <thread>

#include "runtime/signal_watcher.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using EventLoopTest = RuntimeTest;

TEST(TimerQueueTest, RunsUncancelledTimersByDeadlineThenCallOrder) {
  TimerQueue queue;
  std::mt19937 random(1);
  std::multimap<TimePoint, int> expected_timers;
  std::vector<Scheduler::TimerId> cancelled_ids;
  std::vector<int> run_order;
  for (int index = 0; index < 5000; ++index) {
    const TimePoint deadline(Duration(random() % 500));
    const auto timer_id = queue.add_timer(deadline, [&, index] { run_order.push_back(index); });
    if (random() % 2 == 0) {
      expected_timers.emplace(deadline, index);
    } else {
      cancelled_ids.push_back(timer_id);
    }
    // Cancelling twice must not affect the timer that reuses the slot.
    if (!cancelled_ids.empty()) queue.cancel(cancelled_ids[random() % cancelled_ids.size()]);
  }
  for (const auto timer_id : cancelled_ids) queue.cancel(timer_id);
  queue.run_expired_timers(TimePoint(500ns));

  std::vector<int> expected_order;
  expected_order.reserve(expected_timers.size());
  for (const auto& [deadline, index] : expected_timers) expected_order.push_back(index);
  EXPECT_EQ(run_order, expected_order);
  EXPECT_EQ(queue.get_earliest_deadline(), TimePoint::max());
}

TEST_F(EventLoopTest, RunsDeferredTasksInCallOrderWithinOnePass) {
  std::vector<int> run_order;
  loop_->start_timer(loop_->get_time(), [&] {
    run_order.push_back(1);
    loop_->start_timer(TimePoint::min(), [&] { run_order.push_back(3); });
  });
  loop_->cancel_timer(loop_->start_timer(TimePoint::min(), [&] { run_order.push_back(0); }));
  loop_->start_timer(TimePoint::min(), [&] { run_order.push_back(2); });
  EXPECT_TRUE(run_order.empty());
  loop_->run_pass();
  EXPECT_THAT(run_order, ElementsAre(1, 2, 3));
}

TEST_F(EventLoopTest, RunsATimerAfterItsDeadlineWhenAnEarlierOneWasCancelled) {
  const TimePoint deadline = loop_->read_clock() + 20ms;
  const auto cancelled_id = loop_->start_timer(deadline - 15ms, [] {});
  loop_->run_pass(1ms);
  loop_->cancel_timer(cancelled_id);
  loop_->start_timer(deadline, [&] { loop_->stop(); });
  loop_->run();
  EXPECT_GE(loop_->get_time(), deadline);
}

TEST_F(EventLoopTest, RunUntilReturnsFalseAtTheTimeout) {
  const TimePoint start_time = loop_->read_clock();
  EXPECT_FALSE(loop_->run_until([] { return false; }, 5ms));
  EXPECT_GE(loop_->read_clock() - start_time, 5ms);
}

TEST_F(EventLoopTest, RunsTasksPostedByOtherThreads) {
  int run_count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 10'000; ++index) loop_->post_task([&] { ++run_count; });
  });
  EXPECT_TRUE(wait_until([&] { return run_count == 10'000; }));
}

TEST_F(EventLoopTest, RunsATimerThatAnotherThreadStartsWhileTheLoopSleeps) {
  std::mutex mutex;
  std::condition_variable condition;
  loop_->set_mutex(mutex);
  const std::jthread thread([&] {
    const std::lock_guard lock(mutex);
    loop_->run();
  });
  std::unique_lock lock(mutex);
  for (int index = 0; index < 200; ++index) {
    bool has_run = false;
    loop_->start_timer(loop_->read_clock() + index * 1us, [&] {
      has_run = true;
      condition.notify_one();
    });
    loop_->flush();
    EXPECT_TRUE(condition.wait_for(lock, kTestTimeout, [&] { return has_run; }));
  }
  loop_->stop();
}

TEST_F(EventLoopTest, DeliversSignals) {
  int received_signal = 0;
  const auto watcher = unwrap(SignalWatcher::create(
      *loop_, {SIGUSR1}, [&](int signal_number) { received_signal = signal_number; }));
  raise(SIGUSR1);
  EXPECT_TRUE(wait_until([&] { return received_signal == SIGUSR1; }));
}

}  // namespace
}  // namespace minitx
