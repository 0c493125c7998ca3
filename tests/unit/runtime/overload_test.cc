#include <sys/eventfd.h>

#include <fstream>
#include <thread>

#include "runtime/pass_pacer.h"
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
  loop_->enable_overload_handling(1ms);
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

using PacedEchoTest = EchoTest;

TEST_F(PacedEchoTest, DoesNotDelayEachReadOfALargeTransfer) {
  const std::string load_path = directory_ + "/loadavg";
  std::ofstream(load_path) << "0.00 0.00 0.00 1000000/1000000 1";
  loop_->enable_overload_handling(100ms, load_path.c_str());
  on_server_message_ = nullptr;
  start_server({});
  // With a delay after each read of 256 KiB, this would take 51 s.
  Endpoint& client = connect_client({}, address_);
  client.send_message("hello");
  constexpr size_t kMessageCount = 8;
  for (size_t index = 0; index < kMessageCount; ++index) client.send_message(Bytes(16 << 20, 'x'));
  EXPECT_TRUE(wait_until(
      [&] { return !accepted_.empty() && accepted_[0].messages.size() > kMessageCount; }));
}

TEST(PassPacerTest, DelaysPassesOnlyWhileThreadsQueueForCpus) {
  EXPECT_EQ(compute_pass_interval(0, 32, 10ms), 0s);
  EXPECT_EQ(compute_pass_interval(128, 32, 10ms), 0s);
  EXPECT_GT(compute_pass_interval(320, 32, 10ms), 0s);
  EXPECT_GT(compute_pass_interval(640, 32, 10ms), compute_pass_interval(320, 32, 10ms));
  EXPECT_EQ(compute_pass_interval(1e6, 32, 10ms), 10ms);
}

}  // namespace
}  // namespace minitx
