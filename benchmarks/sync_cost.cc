// Compares ways to write and sync 4 KiB of a prewritten file; see journal/disk-io.md.
// Usage: sync_cost DIRECTORY
#include <fcntl.h>

#include <array>

#include "measurement.h"
#include "runtime/linux_disk.h"
#include "runtime/worker_pool.h"

namespace minitx {
namespace {

constexpr size_t kWriteCount = 4000;
constexpr char kFileName[] = "sync_cost.data";

void measure_method(EventLoop& loop, std::string_view name,
                    absl::FunctionRef<void(uint64_t offset, DiskCallback)> start_write) {
  const Duration start_process_time = read_cpu_time();
  const Duration start_thread_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  std::vector<Duration> latencies;
  for (size_t index = 0; index < kWriteCount; ++index) {
    const TimePoint start_time = loop.read_clock();
    start_write(index * kDiskBlockBytes, [&](const Status& status) {
      require_ok(status);
      latencies.push_back(loop.read_clock() - start_time);
    });
    loop.run_until([&] { return latencies.size() > index; });
  }
  fmt::print("{:14} p50_us={:<4} p99_us={:<5} process_cpu_us={:<4} loop_cpu_us={}\n", name,
             select_quantile(latencies, 0.5) / 1us, select_quantile(latencies, 0.99) / 1us,
             (read_cpu_time() - start_process_time) / kWriteCount / 1us,
             (read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_thread_time) / kWriteCount / 1us);
}

void compare_methods(const std::string& directory) {
  const auto loop = require_value(EventLoop::create());
  const auto disk = require_value(open_disk(*loop, directory, OpenMode::kCreateIfMissing));
  const auto file = require_value(disk->open_file(kFileName, OpenMode::kCreateIfMissing));
  const FileDescriptor descriptor(
      open((directory + "/" + kFileName).c_str(), O_WRONLY | O_DIRECT | O_DSYNC));
  require_ok(disk->remove_file(kFileName));

  alignas(kDiskBlockBytes) static const std::array<char, kDiskBlockBytes> block{1};
  const auto write_blocking = [&](uint64_t offset) {
    return pwrite(descriptor.get(), block.data(), block.size(), offset) == std::ssize(block)
               ? Status()
               : make_error(StatusCode::kIoError, "write failed: errno={}", errno);
  };
  const auto write_through_disk = [&](uint64_t offset, DiskCallback callback) {
    file->write_and_sync(offset, {block.data(), block.size()}, std::move(callback));
  };
  WorkerPool pool(1);
  OperationGroup operations(*loop, pool);

  measure_method(*loop, "append", write_through_disk);
  for (int round = 0; round < 3; ++round) {
    measure_method(*loop, "blocking", [&](uint64_t offset, DiskCallback callback) {
      callback(write_blocking(offset));
    });
    measure_method(*loop, "worker thread", [&](uint64_t offset, DiskCallback callback) {
      operations.start_operation([&, offset] { return write_blocking(offset); },
                                 std::move(callback));
    });
    measure_method(*loop, "io_uring", write_through_disk);
  }
}

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  if (argument_count != 2)
    minitx::require_ok({minitx::StatusCode::kInvalidArgument, "usage: sync_cost DIRECTORY"});
  minitx::compare_methods(arguments[1]);
}
