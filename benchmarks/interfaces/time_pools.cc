// Times external pools and extended attributes at one scale, and prints a table. Formats an empty
// cluster, which needs 2.1 GiB of blocks per PiB of pool.
//
// Usage: time_pools CLUSTER_FILE SCALE
//
// The pool has SCALE / 10 PiB in blocks of 64 KiB, and is filled completely. The fragmented file
// has 10,000 * SCALE extents, and the file with attributes has 10 * SCALE of 32 bytes.
#include <fmt/core.h>
#include <minitx/fs/check.h>
#include <minitx/fs/parallel.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <random>

namespace {

namespace fs = minitx::fs;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kBlockBytes = 64 << 10;
constexpr size_t kClientCount = 64;
constexpr size_t kSampleCount = 1000;

template <typename T>
T get_value(fs::Result<T> result) {
  if (result.ok()) return *std::move(result);
  fmt::print(stderr, "{}\n", result.error().message);
  std::exit(EXIT_FAILURE);
}

// Allocates one block, and publishes it as block `index` of the file.
fs::Task<> write_block(fs::FileSystem& file_system, fs::InodeId file, uint64_t index) {
  const fs::ExtentAllocation allocation = co_await file_system.allocate_extent(file, kBlockBytes);
  const std::vector<fs::WrittenExtent> extents(1, {allocation, index * kBlockBytes, kBlockBytes});
  co_return co_await file_system.publish_extents(file, extents);
}

// Gives the file `extent_count` blocks, with a hole after each.
fs::Task<> write_fragments(fs::FileSystem& file_system, fs::InodeId file, uint64_t extent_count) {
  for (uint64_t first = 0; first < extent_count; first += fs::kMaxPublishedExtentCount) {
    std::vector<fs::WrittenExtent> extents(
        std::min(fs::kMaxPublishedExtentCount, extent_count - first));
    const std::function<fs::Task<>(size_t)> allocate_block = [&](size_t index) -> fs::Task<> {
      const fs::ExtentAllocation allocation = co_await file_system.allocate_extent(file, 1);
      extents[index] = {allocation, 2 * (first + index) * kBlockBytes, kBlockBytes};
      co_return fs::kDone;
    };
    co_await fs::run_in_parallel(extents.size(), extents.size(), allocate_block);
    co_await file_system.publish_extents(file, extents);
  }
  co_return fs::kDone;
}

// Appends the longest extents to the file, until the pool is full or `remaining_bytes` is 0.
fs::Task<> append_extents(fs::FileSystem& file_system, fs::InodeId file, int64_t& remaining_bytes) {
  uint64_t offset = (co_await file_system.get_attributes(file)).size;
  while (remaining_bytes > 0) {
    const auto allocation = co_await file_system.allocate_extent(file, UINT64_MAX).capture();
    if (allocation.error().number == ENOSPC) break;
    if (!allocation.ok()) co_return allocation.error();
    const std::vector<fs::WrittenExtent> extents(1, {*allocation, offset, allocation->length});
    co_await file_system.publish_extents(file, extents);
    offset += allocation->length;
    remaining_bytes -= static_cast<int64_t>(allocation->length);
  }
  co_return fs::kDone;
}

class Benchmark {
 public:
  Benchmark(minitx::Client& client, uint64_t scale) : client_(client), scale_(scale) {}

  void time_xattrs() {
    const fs::InodeId file = run_task(main_->create(main_->get_root(), "xattrs")).inode;
    const auto make_name = [&](size_t index) {
      return fmt::format("user.{}", index % (10 * scale_));
    };
    time_calls("set_xattr", kSampleCount, [&](size_t index) {
      return main_->set_xattr(file, make_name(index), fmt::format("{:32}", index));
    });
    time_calls("get_xattr", kSampleCount,
               [&](size_t index) { return main_->get_xattr(file, make_name(index)); });
    time_calls("get_attributes, for comparison", kSampleCount,
               [&](size_t) { return main_->get_attributes(file); });
    time_calls("set_attributes, for comparison", kSampleCount,
               [&](size_t) { return main_->set_attributes(file, {.permissions = 0600}); });
  }

  void time_extents() {
    const fs::InodeId file = create_external_file("fragmented", 0);
    const uint64_t extent_count = 10000 * scale_;
    run_task(write_fragments(*main_, file, extent_count));
    time_calls("allocate and publish, replacing a random extent", kSampleCount,
               [&](size_t) { return write_block(*main_, file, 2 * (random_() % extent_count)); });
    time_calls("map_extents of a random block", kSampleCount, [&](size_t) {
      return main_->map_extents(file, 2 * (random_() % extent_count) * kBlockBytes, kBlockBytes);
    });
    time_calls("check with the fragmented file", 1, [&](size_t) { return check_consistency(); });
    time_calls("unlink of the fragmented file", 1,
               [&](size_t) { return main_->unlink(main_->get_root(), "fragmented"); });
  }

  void time_full_pool() {
    for (size_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(open_file_system());
      files_.push_back(create_external_file(std::to_string(index), index));
    }
    time_calls("first allocation and publication of a client", kClientCount,
               [&](size_t index) { return write_block(*clients_[index], files_[index], 0); });
    time_calls("fill to 99%", 1, [&](size_t) { return fill_pool(pool_.size / 100 * 99); });
    time_calls("longest allocation at 99%", 50,
               [&](size_t) { return allocate_and_cancel(UINT64_MAX); });
    time_calls("fill to 100%", 1, [&](size_t) { return fill_pool(pool_.size); });
    time_calls("allocation that gives ENOSPC", 3, [&](size_t) { return allocate_and_cancel(1); });
    time_calls("get_pool_usage", 3, [&](size_t) { return main_->get_pool_usage(pool_.id); });
    time_calls("check with the full pool", 1, [&](size_t) { return check_consistency(); });
    const fs::PoolUsage usage = run_task(main_->get_pool_usage(pool_.id));
    fmt::print("size={} used_bytes={} bitmap_bytes={}\n", pool_.size, usage.used_bytes,
               usage.bitmap_bytes);
    if (usage.used_bytes != pool_.size) std::exit(EXIT_FAILURE);
  }

 private:
  std::unique_ptr<fs::FileSystem> open_file_system() {
    return get_value(fs::FileSystem::open(client_, {.timeout = std::chrono::minutes(5),
                                                    .use_background_thread = false,
                                                    .format = fs::FormatOptions()}));
  }

  template <typename T>
  T run_task(fs::Task<T> task) {
    return get_value(main_->wait(std::move(task)));
  }

  template <typename MakeTask>
  void time_calls(std::string_view name, size_t call_count, MakeTask make_task) {
    std::vector<double> times;
    fs::Trace trace;
    for (size_t index = 0; index < call_count; ++index) {
      const Clock::time_point start_time = Clock::now();
      run_task(make_task(index).record_trace(trace));
      times.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
    }
    std::ranges::sort(times);
    fmt::print("{:<50} median_ms={:<10.3f} exchanges_per_call={:.2f}\n", name,
               times[call_count / 2],
               static_cast<double>(trace.exchange_count) / static_cast<double>(call_count));
    std::fflush(stdout);
  }

  fs::InodeId create_external_file(const std::string& name, size_t index) {
    const fs::CreateOptions options = {.node_id = index % client_.get_node_count(),
                                       .pool = pool_.id};
    return run_task(main_->create(main_->get_root(), name, options)).inode;
  }

  fs::Task<> fill_pool(uint64_t added_bytes) {
    auto remaining_bytes = static_cast<int64_t>(added_bytes);
    const std::function<fs::Task<>(size_t)> make_task = [&](size_t index) {
      return append_extents(*clients_[index], files_[index], remaining_bytes);
    };
    co_return co_await fs::run_in_parallel(kClientCount, kClientCount, make_task);
  }

  fs::Task<> allocate_and_cancel(uint64_t length) {
    const auto allocation = co_await main_->allocate_extent(files_[0], length).capture();
    if (allocation.error().number == ENOSPC) co_return fs::kDone;
    if (!allocation.ok()) co_return allocation.error();
    co_return co_await main_->cancel_extent(*allocation);
  }

  fs::Task<> check_consistency() {
    fs::Task<fs::CheckReport> check = fs::check_file_system(*main_);
    const fs::CheckReport report = co_await check;
    if (!report.is_consistent()) co_return fs::Error{EIO, report.problems[0].message};
    co_return fs::kDone;
  }

  minitx::Client& client_;
  uint64_t scale_;
  std::mt19937_64 random_{std::random_device()()};
  std::unique_ptr<fs::FileSystem> main_ = open_file_system();
  fs::Pool pool_ = run_task(main_->create_pool(
      "time_pools", (uint64_t{1} << 50) / kBlockBytes * scale_ / 10 * kBlockBytes, kBlockBytes));
  // Each client appends to one file.
  std::vector<std::unique_ptr<fs::FileSystem>> clients_;
  std::vector<fs::InodeId> files_;
};

}  // namespace

int main(int argc, char** argv) {
  const uint64_t scale = argc == 3 ? std::strtoull(argv[2], nullptr, 10) : 0;
  if (scale == 0 || scale > 100) {
    fmt::print(stderr, "usage: time_pools CLUSTER_FILE SCALE, with SCALE from 1 to 100\n");
    return 2;
  }
  const auto client = minitx::Client::connect(argv[1], {.use_background_thread = false});
  if (!client.ok()) {
    fmt::print(stderr, "{}\n", client.status().message());
    return EXIT_FAILURE;
  }
  Benchmark benchmark(**client, scale);
  benchmark.time_xattrs();
  benchmark.time_extents();
  benchmark.time_full_pool();
  return EXIT_SUCCESS;
}
