#include <sys/eventfd.h>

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
  void handle_events(uint32_t /*events*/) override { ++event_count; }

  EventLoop& loop;
  FileDescriptor descriptor{eventfd(1, EFD_CLOEXEC)};
  int event_count = 0;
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

TEST(PassPacerTest, DelaysPassesOnlyWhileThreadsQueueForCpus) {
  EXPECT_EQ(compute_pass_interval(0, 32, 10ms), 0s);
  EXPECT_EQ(compute_pass_interval(128, 32, 10ms), 0s);
  EXPECT_GT(compute_pass_interval(320, 32, 10ms), 0s);
  EXPECT_GT(compute_pass_interval(640, 32, 10ms), compute_pass_interval(320, 32, 10ms));
  EXPECT_EQ(compute_pass_interval(1e6, 32, 10ms), 10ms);
}

}  // namespace
}  // namespace minitx
