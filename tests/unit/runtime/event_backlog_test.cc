#include <sys/eventfd.h>

#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using EventBacklogTest = RuntimeTest;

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

TEST_F(EventBacklogTest, OnePassServesEveryReadyDescriptorAfterTheFirstBacklog) {
  std::deque<ReadyDescriptor> descriptors;
  while (descriptors.size() < 600) descriptors.emplace_back(*loop_);
  ASSERT_TRUE(wait_until([&] { return descriptors.back().event_count == 1; }));

  for (const ReadyDescriptor& entry : descriptors) eventfd_write(entry.descriptor.get(), 1);
  bool has_run = false;
  loop_->post_task([&] { has_run = true; });
  loop_->run_pass(0s);
  EXPECT_TRUE(has_run);
  for (const ReadyDescriptor& entry : descriptors) EXPECT_EQ(entry.event_count, 2);
}

}  // namespace
}  // namespace minitx
