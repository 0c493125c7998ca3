#include "floor_probe/host_log.h"

#include <fcntl.h>

#include <random>
#include <thread>

#include "config/files.h"
#include "measurement.h"

namespace minitx::floor_probe {
namespace {

constexpr size_t kBlockBytes = 4096;
constexpr size_t kMaxWriteBytes = size_t{4} << 20;
constexpr size_t kFileBytes = 8 * kMaxWriteBytes;

}  // namespace

HostLog::HostLog(const std::string& directory, RelaySignal& signal)
    : signal_(signal), buffer_(kMaxWriteBytes) {
  if (directory.empty()) return;
  file_ = FileDescriptor(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600));
  if (!file_.is_open()) require_ok(make_system_error("create a log in", directory));
  // A virtual disk may skip blocks of zeros.
  std::generate(buffer_.begin(), buffer_.end(), std::minstd_rand(std::random_device()()));
  for (size_t offset = 0; offset < kFileBytes; offset += kMaxWriteBytes) {
    write_blocks(offset, kMaxWriteBytes);
  }
  std::thread([this] { run_writer(); }).detach();
}

void HostLog::request_sync() {
  if (requested_position_.exchange(end_position_) != end_position_) {
    requested_position_.notify_one();
  }
}

void HostLog::run_writer() {
  for (size_t offset = 0;;) {
    requested_position_.wait(synced_position_);
    const size_t size = std::min<size_t>(requested_position_ - synced_position_, kMaxWriteBytes);
    const size_t padded_size = (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    if (offset + padded_size > kFileBytes) offset = 0;
    write_blocks(offset, padded_size);
    offset += padded_size;
    synced_position_ += size;
    signal_.wake_relay();
  }
}

void HostLog::write_blocks(size_t offset, size_t size) {
  const ssize_t result = pwrite(file_.get(), buffer_.data(), size, static_cast<off_t>(offset));
  MINITX_CHECK(std::cmp_equal(result, size), "pwrite failed: size={} result={} errno={}", size,
               result, errno);
}

}  // namespace minitx::floor_probe
