#include <sys/eventfd.h>

#include <thread>

#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using OverloadTest = RuntimeTest;

// A descriptor that is readable from its construction on.
struct ReadyDescriptor final : EventLoop::Watcher {
  explicit ReadyDescriptor(EventLoop& loop) : loop(loop) {
    EXPECT_TRUE(loop.watch_descriptor(descriptor.get(), EPOLLIN | EPOLLET, *this).ok());
  }
  ~ReadyDescriptor() override { loop.unwatch_descriptor(descriptor.get()); }
  void handle_events(uint32_t /*events*/) override {
    ++event_count;
    if (on_event) on_event();
  }

  EventLoop& loop;
  FileDescriptor descriptor{eventfd(1, EFD_CLOEXEC)};
  int event_count = 0;
  Task on_event;
};

TEST_F(OverloadTest, ServesAPrioritizedDescriptorBeforeTheBacklog) {
  loop_->enable_overload_handling();
  std::deque<ReadyDescriptor> backlog;
  while (backlog.size() < 600) backlog.emplace_back(*loop_);
  const ReadyDescriptor prioritized(*loop_);
  loop_->prioritize_descriptor(prioritized.descriptor.get());
  loop_->run_pass(0s);
  EXPECT_EQ(prioritized.event_count, 1);
  EXPECT_EQ(backlog.back().event_count, 0);
  EXPECT_TRUE(wait_until([&] { return backlog.back().event_count == 1; }));
}

TEST_F(OverloadTest, RunsTheResultOfAWorkerBeforeTheBacklog) {
  loop_->enable_overload_handling();
  std::deque<ReadyDescriptor> backlog;
  while (backlog.size() < 600) backlog.emplace_back(*loop_);
  bool has_run = false;
  loop_->post_task([&] { has_run = true; });
  loop_->run_pass(0s);
  EXPECT_TRUE(has_run);
  EXPECT_EQ(backlog.back().event_count, 0);
}

TEST_F(OverloadTest, SlowEventsDoNotDelayPrioritizedInputTimersOrDeferredTasks) {
  loop_->enable_overload_handling(2ms);
  std::vector<std::string> steps;
  Timer timer(*loop_);
  Timer deferred_task(*loop_);
  ReadyDescriptor slow(*loop_);
  ReadyDescriptor next(*loop_);
  ReadyDescriptor prioritized(*loop_);
  loop_->prioritize_descriptor(prioritized.descriptor.get());
  slow.on_event = [&] {
    timer.start_after(1ms, [&] { steps.emplace_back("timer"); });
    deferred_task.defer([&] { steps.emplace_back("deferred"); });
    std::this_thread::sleep_for(3ms);
  };
  next.on_event = [&] { steps.emplace_back("next"); };
  prioritized.on_event = [&] { steps.emplace_back("prioritized"); };
  loop_->run_pass(0s);
  EXPECT_EQ(steps,
            (std::vector<std::string>{"prioritized", "timer", "deferred", "next", "prioritized"}));
}

}  // namespace
}  // namespace minitx
