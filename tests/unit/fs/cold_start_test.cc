// Cold clients that fill one new directory, with production clients and nodes in simulated time.
#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "minitx/fs/check.h"
#include "minitx/fs/file_system.h"
#include "simulated_client.h"
#include "unit/replica/test_cluster.h"

namespace minitx::fs {
namespace {

class ColdStartTest : public TestCluster {
 protected:
  // One client of this many only lists the directory, after its first create.
  static constexpr size_t kClientsPerLister = 16;

  struct Process {
    Process(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : client(world, config, fmt::format("client{}", index)) {
      // The library's deadlines are in real time, and must not expire on a slow machine.
      auto opened = FileSystem::open(
          client, {.timeout = 1h, .use_background_thread = false, .format = FormatOptions()});
      MINITX_CHECK(opened.ok(), "{}", opened.error().message);
      file_system = *std::move(opened);
    }

    SimulatedClient client;
    std::unique_ptr<FileSystem> file_system;
    uint64_t cursor = 0;
  };

  void start_processes(size_t process_count) {
    node_bytes_ = 512 << 20;
    replica_options_ = {};
    start_cluster(1);
    while (processes_.size() < process_count) {
      processes_.emplace_back(world_, config_, processes_.size());
    }
  }

  // Starts the operations evenly within one second, and waits for all of them. A round trip takes
  // about 14 ms meanwhile, and a durable update 17 ms.
  void run_operations(size_t operation_count) {
    DurationRange& delay = world_.get_network().get_options().delay;
    const DurationRange default_delay = std::exchange(delay, {5ms, 9ms});
    get_replica(0).disk.get_options().sync_latency = {2ms, 4ms};
    for (size_t index = 0; index < operation_count; ++index) {
      const Duration start_delay = Duration(1s) * index / operation_count;
      processes_[index % processes_.size()].client.schedule_callback(
          start_delay, [this, index] { start_operation(index); });
    }
    wait_until([&] { return latencies_.size() == operation_count; });
    delay = default_delay;
    std::ranges::sort(latencies_);
  }

  Trace create_trace_;
  size_t create_count_ = 0;
  std::vector<Duration> latencies_;
  std::deque<Process> processes_;

 private:
  void start_operation(size_t index) {
    const size_t process_index = index % processes_.size();
    Process& process = processes_[process_index];
    const bool is_listing = index != process_index && process_index % kClientsPerLister == 0;
    start_task(is_listing ? list_page(process) : create_file(*process.file_system, index),
               [this, start_time = world_.get_time()](const Result<>& result) {
                 EXPECT_TRUE(result.ok()) << result.error().message;
                 latencies_.push_back(world_.get_time() - start_time);
               });
  }

  Task<> create_file(FileSystem& file_system, size_t index) {
    Task<Attributes> task = file_system.create(file_system.get_root(), std::to_string(index));
    co_await std::move(task).record_trace(create_trace_);
    ++create_count_;
    co_return kDone;
  }

  static Task<> list_page(Process& process) {
    FileSystem& file_system = *process.file_system;
    const auto page = co_await file_system.read_directory(file_system.get_root(), process.cursor);
    process.cursor = page.empty() ? 0 : page.back().next_cursor;
    co_return kDone;
  }
};

// If these clients shared a reservation queue, each would wait for a thousand round trips.
TEST_F(ColdStartTest, AGrowingDirectoryKeepsUpWithAThousandClients) {
  start_processes(1000);
  run_operations(7500);
  EXPECT_LT(latencies_[latencies_.size() / 2] / 1ms, 500);
  EXPECT_LT(latencies_[latencies_.size() * 99 / 100] / 1ms, 2000);
  EXPECT_LT(latencies_.back() / 1ms, 5000);
  EXPECT_LT(create_trace_.exchange_count, 6 * create_count_);

  // The check is exact only after the background splits of the directory have ended.
  for (Process& process : processes_) {
    ASSERT_TRUE(process.file_system->wait(process.file_system->wait_for_background_tasks()).ok());
  }
  FileSystem& file_system = *processes_[0].file_system;
  const Result<CheckReport> report = file_system.wait(check_file_system(file_system));
  ASSERT_TRUE(report.ok()) << report.error().message;
  for (const Problem& problem : report->problems) ADD_FAILURE() << problem.message;
  EXPECT_EQ(report->entry_count, create_count_);
}

}  // namespace
}  // namespace minitx::fs
