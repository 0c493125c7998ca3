#include <sys/eventfd.h>

#include <array>
#include <thread>

#include "runtime/linux_disk.h"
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
  void handle_events(uint32_t /*events*/) override {
    ++event_count;
    if (on_event) on_event();
  }

  EventLoop& loop;
  FileDescriptor descriptor{eventfd(1, EFD_CLOEXEC)};
  int event_count = 0;
  std::function<void()> on_event;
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

// The first write extends the file on a worker thread. The others use io_uring.
TEST_F(EventBacklogTest, ConsecutiveDiskWritesFinishDuringALongPass) {
  constexpr int kWriteCount = 3;
  constexpr int kDescriptorCount = 200;
  alignas(kDiskBlockBytes) const std::array<char, kDiskBlockBytes> block{};
  const auto disk = unwrap(open_disk(*loop_, directory_ + "/data", OpenMode::kCreateIfMissing));
  const auto file = unwrap(disk->open_file("log", OpenMode::kCreateIfMissing));
  int finished_count = 0;
  std::function<void()> start_write = [&] {
    file->write_and_sync(0, {block.data(), block.size()}, [&](const Status& status) {
      EXPECT_TRUE(status.ok()) << status.message();
      if (++finished_count < kWriteCount) start_write();
    });
  };
  int slow_event_count = 0;
  std::deque<ReadyDescriptor> descriptors;
  while (descriptors.size() < kDescriptorCount) {
    descriptors.emplace_back(*loop_).on_event = [&] {
      if (finished_count == kWriteCount) return;
      if (slow_event_count++ == 0) start_write();
      std::this_thread::sleep_for(kTestTimeout / kDescriptorCount);
      loop_->read_clock();
    };
  }
  ASSERT_TRUE(wait_until([&] { return finished_count == kWriteCount; }));
  EXPECT_LT(slow_event_count, kDescriptorCount);
  for (const ReadyDescriptor& entry : descriptors) EXPECT_EQ(entry.event_count, 1);
}

}  // namespace
}  // namespace minitx
