// Measures the storage engine alone, on a real disk: bulk load, sync latency with and without a
// running checkpoint, write amplification, and restart. See journal/earlier-figures.md.

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "base/errors.h"
#include "measurement.h"
#include "runtime/linux_disk.h"
#include "storage/checksum.h"
#include "storage/storage.h"

namespace minitx {
namespace {

constexpr uint64_t kWriteBytes = 128;
constexpr uint64_t kFillBytes = uint64_t{1} << 20;
// A record has room for undo data, as the records of a node do.
constexpr uint64_t kRecordBytes = 300;

struct Options {
  std::string directory;
  uint64_t image_mib = 1024;
  double writes_per_second = 5000;
  double seconds = 30;
  uint64_t tracked_bytes = kWriteBytes;
};

double read_resident_mib() {
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return static_cast<double>(page_count) * 4096 / (1 << 20);
}

void print_latencies(const char* label, std::vector<Duration> latencies) {
  if (latencies.empty()) return;
  const auto get_microseconds = [&](double fraction) {
    return to_microseconds(select_quantile(latencies, fraction));
  };
  fmt::print("  {}: count={} p50={:.0f}us p99={:.0f}us p999={:.0f}us\n", label, latencies.size(),
             get_microseconds(0.5), get_microseconds(0.99), get_microseconds(0.999));
}

class Benchmark final : public StorageHandler {
 public:
  Benchmark(const Options& options, EventLoop& loop, Disk& disk)
      : options_(options), image_bytes_(options.image_mib << 20), loop_(loop), disk_(disk) {}

  void fill_image() {
    const TimePoint start_time = loop_.read_clock();
    start_storage(true);
    Bytes data(kFillBytes, '\0');
    for (uint64_t offset = 0; offset < image_bytes_; offset += kFillBytes) {
      for (size_t index = 0; index < data.size(); index += 64) store_fixed(&data[index], random_());
      append_write(offset, data);
      storage_->get_log().flush();
      loop_.run_pass(0ms);
      loop_.run_until([&] { return storage_->get_write_status().ok(); });
    }
    sync_log();
    // The remaining checkpoints pause, because the log has stopped growing.
    const double seconds = to_seconds(loop_.read_clock() - start_time);
    loop_.run_until([&] { return !storage_->is_checkpoint_running(); });
    storage_->begin_checkpoint({});
    loop_.run_until([&] { return !storage_->is_checkpoint_running(); });
    fmt::print("fill: {:.0f} MiB/s resident={:.0f} MiB\n", options_.image_mib / seconds,
               read_resident_mib());
  }

  // Open loop: each latency runs from the scheduled start of a write to its sync.
  void write_randomly() {
    const StorageStatistics before = storage_->get_statistics();
    const TimePoint start_time = loop_.read_clock();
    const auto write_count = static_cast<uint64_t>(options_.writes_per_second * options_.seconds);
    const Duration interval(static_cast<int64_t>(1e9 / options_.writes_per_second));
    for (uint64_t index = 0; index < write_count;) {
      const bool accepts_writes = storage_->get_write_status().ok();
      const TimePoint now = loop_.read_clock();
      for (; accepts_writes && index < write_count && start_time + index * interval <= now;
           ++index) {
        append_random_write();
        waiters_.emplace_back(storage_->get_log().get_last_lsn(), start_time + index * interval);
      }
      storage_->get_log().flush();
      const Duration idle_time = start_time + static_cast<int64_t>(index) * interval - now;
      loop_.run_pass(accepts_writes ? std::max<Duration>(idle_time, 0ms) : 1ms);
    }
    loop_.run_until([&] { return waiters_.empty(); });
    const StorageStatistics after = storage_->get_statistics();
    const double payload_bytes = static_cast<double>(write_count) * kWriteBytes;
    fmt::print(
        "random writes: {:.0f}/s checkpoints={} log_amplification={:.1f} "
        "checkpoint_amplification={:.1f} stored={} MiB extent_file={} MiB\n",
        write_count / to_seconds(loop_.read_clock() - start_time),
        after.checkpoint_count - before.checkpoint_count,
        (after.log_written_bytes - before.log_written_bytes) / payload_bytes,
        (after.checkpoint_written_bytes - before.checkpoint_written_bytes) / payload_bytes,
        after.checkpoint_stored_bytes >> 20,
        std::filesystem::file_size(options_.directory + "/" + kExtentFileName) >> 20);
    print_latencies("no checkpoint", latencies_[0]);
    print_latencies("during a checkpoint", latencies_[1]);
  }

  void restart() {
    sync_log();
    const uint64_t expected_checksum = compute_image_checksum();
    storage_.reset();
    const TimePoint start_time = loop_.read_clock();
    start_storage(false);
    const double replay_seconds = to_seconds(loop_.read_clock() - start_time);
    const StorageStatistics statistics = storage_->get_statistics();
    // The first commit rewrites the bytes that background loading reaches last.
    Image& image = storage_->get_image();
    const uint64_t offset = image_bytes_ - kWriteBytes;
    loop_.run_until([&] { return image.load_range(offset, kWriteBytes); });
    append_write(offset, Bytes(image.read(offset, kWriteBytes)));
    sync_log();
    const double commit_seconds = to_seconds(loop_.read_clock() - start_time);
    loop_.run_until([&] { return storage_->get_statistics().unloaded_bytes == 0; });
    const double load_seconds = to_seconds(loop_.read_clock() - start_time);
    fmt::print(
        "restart: log={} MiB replayed={:.3f}s first_commit={:.3f}s loaded={:.2f}s ({:.0f} MiB/s) "
        "resident={:.0f} MiB\n",
        statistics.replay_log_bytes >> 20, replay_seconds, commit_seconds, load_seconds,
        (statistics.checkpoint_stored_bytes >> 20) / (load_seconds - replay_seconds),
        read_resident_mib());
    MINITX_CHECK(compute_image_checksum() == expected_checksum, "the restart changed the image");
  }

  // The floor for loading: the extent file, read in order and discarded.
  void read_extent_file() {
    constexpr size_t kReadCount = 8;
    const std::unique_ptr<File> file = *open_extent_file(disk_);
    std::array<AlignedBuffer, kReadCount> buffers;
    uint64_t offset = 0;
    size_t active_count = kReadCount;
    std::function<void(AlignedBuffer&)> read_next = [&](AlignedBuffer& buffer) {
      if (offset >= file->get_size()) return void(--active_count);
      file->read(std::exchange(offset, offset + kMaxChunkBytes), buffer.reset(kMaxChunkBytes),
                 [&](const Status& status) {
                   require_ok(status);
                   read_next(buffer);
                 });
    };
    const TimePoint start_time = loop_.read_clock();
    for (AlignedBuffer& buffer : buffers) read_next(buffer);
    loop_.run_until([&] { return active_count == 0; });
    fmt::print("sequential read: {:.0f} MiB/s\n",
               (offset >> 20) / to_seconds(loop_.read_clock() - start_time));
  }

  // Times appending and sealing, which is the log's share of the commit path.
  void time_appends() {
    constexpr int kRoundCount = 2000;
    constexpr int kRecordCount = 256;
    Log& log = storage_->get_log();
    Bytes record = encode(uint64_t{0}, storage_->get_image().read(0, kWriteBytes));
    record.resize(kRecordBytes);
    Duration total_time{0};
    for (int round = 0; round < kRoundCount; ++round) {
      const TimePoint start_time = loop_.read_clock();
      for (int index = 0; index < kRecordCount; ++index) {
        log.append_record(log.get_last_lsn() + 1, record.size(),
                          [&](char* output) { std::ranges::copy(record, output); });
      }
      log.seal_batch();
      total_time += loop_.read_clock() - start_time;
      sync_log();
    }
    fmt::print("append: {} ns per record\n", total_time.count() / (kRoundCount * kRecordCount));
  }

 private:
  void handle_sealed_batch(ByteView) override {}
  void handle_image_progress() override {}
  void handle_storage_failure(const Status& failure) override { require_ok(failure); }
  void handle_storage_progress() override {
    const Lsn synced_lsn = storage_->get_log().get_synced_lsn();
    const TimePoint now = loop_.read_clock();
    for (; !waiters_.empty() && waiters_.front().first <= synced_lsn; waiters_.pop_front()) {
      latencies_[storage_->is_checkpoint_running()].push_back(now - waiters_.front().second);
    }
    storage_->set_persisted_lsn(synced_lsn);
    if (storage_->is_checkpoint_due()) storage_->begin_checkpoint({});
  }

  void start_storage(bool formats_directory) {
    storage_.emplace(StorageOptions{}, disk_, loop_, *this);
    bool is_open = false;
    auto callback = [&](const Status& status) {
      require_ok(status);
      is_open = true;
    };
    formats_directory ? storage_->format({}, callback) : storage_->open(callback);
    loop_.run_until([&] { return is_open; });
    require_ok(storage_->reload([](ByteView) { return Status(); },
                                [this](Lsn, ByteView record) { return apply_record(record); }));
  }

  Status apply_record(ByteView record) {
    Decoder decoder(record);
    uint64_t offset = 0;
    ByteView data;
    MINITX_CHECK(decoder.read(offset) && decoder.read(data), "record_bytes={}", record.size());
    storage_->get_image().grow(image_bytes_);
    storage_->get_image().write(offset, data);
    return {};
  }

  void append_write(uint64_t offset, ByteView data) {
    Log& log = storage_->get_log();
    const size_t size = std::max(kRecordBytes, get_encoded_size(offset, data));
    log.append_record(log.get_last_lsn() + 1, size, [&](char* output) {
      std::fill_n(output, kRecordBytes, '\0');
      encode_to(output, offset, data);
      require_ok(apply_record({output, size}));
    });
  }

  void append_random_write() {
    const uint64_t offset = random_() % image_bytes_ / kWriteBytes * kWriteBytes;
    std::array<char, kWriteBytes> data;
    data.fill(static_cast<char>(random_() | 1));
    append_write(offset, {data.data(), data.size()});
    const uint64_t tracked_bytes = options_.tracked_bytes;
    storage_->get_image().modify(offset / tracked_bytes * tracked_bytes, tracked_bytes);
  }

  void sync_log() {
    Log& log = storage_->get_log();
    log.flush();
    loop_.run_until([&] { return log.get_synced_lsn() == log.get_last_lsn(); });
  }

  uint64_t compute_image_checksum() {
    return compute_checksum(storage_->get_image().read(0, image_bytes_));
  }

  const Options& options_;
  const uint64_t image_bytes_;
  EventLoop& loop_;
  Disk& disk_;
  std::mt19937_64 random_{std::random_device()()};
  std::optional<Storage> storage_;
  std::deque<std::pair<Lsn, TimePoint>> waiters_;
  // Indexed by whether a checkpoint was running.
  std::array<std::vector<Duration>, 2> latencies_;
};

void run_benchmark(const Options& options) {
  const auto loop = EventLoop::create();
  require_ok(loop.status());
  const auto disk = open_disk(**loop, options.directory, OpenMode::kCreateIfMissing);
  require_ok(disk.status());
  Benchmark benchmark(options, **loop, **disk);
  benchmark.fill_image();
  benchmark.write_randomly();
  for (int round = 0; round < 3; ++round) {
    benchmark.restart();
    benchmark.read_extent_file();
  }
  benchmark.time_appends();
}

}  // namespace
}  // namespace minitx

int main(int argc, char** argv) {
  minitx::Options options;
  CLI::App app("Benchmark of the storage engine");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options.directory, "Directory to create, and to remove afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--image-mib", options.image_mib, "Image size")->check(CLI::Range(1, 1 << 20));
  app.add_option("--rate", options.writes_per_second, "Uniformly random 128-byte writes per second")
      ->check(CLI::Range(1.0, 1e8));
  app.add_option("--seconds", options.seconds, "Duration of the random writes")
      ->check(CLI::PositiveNumber);
  app.add_option("--tracked-bytes", options.tracked_bytes,
                 "Bytes that each write marks as changed; 4096 models a page-based checkpoint")
      ->check(CLI::IsMember({128, 512, 4096}));
  CLI11_PARSE(app, argc, argv);
  minitx::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
}
