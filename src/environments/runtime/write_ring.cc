#include "runtime/write_ring.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

std::string read_file_or_empty(const std::string& path) {
  auto contents = read_file(path);
  return contents.ok() ? *std::move(contents) : std::string();
}

bool is_mounted_with_lazytime(const std::string& device_number) {
  const std::string mounts = read_file_or_empty("/proc/self/mountinfo");
  for (const absl::string_view line : absl::StrSplit(mounts, '\n')) {
    if (absl::StrContains(line, " " + device_number + " ")) {
      return absl::StrContains(line, ",lazytime");
    }
  }
  return false;
}

// ext4 updates the modification time inside io_uring_enter, and waits for its journal to do so. A
// stalled disk would then block the loop. Returns true for the file systems known not to wait.
bool is_submission_nonblocking(int descriptor) {
  struct statfs file_system {};
  struct stat attributes {};
  if (fstatfs(descriptor, &file_system) != 0 || fstat(descriptor, &attributes) != 0) return false;
  if (file_system.f_type != EXT4_SUPER_MAGIC) return file_system.f_type == XFS_SUPER_MAGIC;
  const std::string device_number =
      fmt::format("{}:{}", major(attributes.st_dev), minor(attributes.st_dev));
  std::error_code error;
  const std::string device_name =
      std::filesystem::read_symlink("/sys/dev/block/" + device_number, error).filename();
  return read_file_or_empty("/sys/fs/ext4/" + device_name + "/journal_task") == "<none>\n" ||
         is_mounted_with_lazytime(device_number);
}

}  // namespace

StatusOr<std::unique_ptr<WriteRing>> WriteRing::create(EventLoop& loop, int directory_descriptor) {
  io_uring ring{};
  errno = -io_uring_queue_init(kMaxRequestCount, &ring, IORING_SETUP_COOP_TASKRUN);
  if (errno != 0) return make_system_error("create", "an io_uring");
  std::unique_ptr<WriteRing> write_ring(
      new WriteRing(loop, ring, is_submission_nonblocking(directory_descriptor)));
  errno = -io_uring_register_files(&write_ring->ring_, &directory_descriptor, 1);
  if (errno != 0) return make_system_error("register", "a directory with io_uring");
  MINITX_RETURN_IF_ERROR(loop.watch_descriptor(ring.ring_fd, EPOLLIN, *write_ring));
  return write_ring;
}

WriteRing::~WriteRing() {
  MINITX_CHECK(requests_.empty(), "a disk must outlive its files: request_count={}",
               requests_.size());
  loop_.unwatch_descriptor(ring_.ring_fd);
  io_uring_queue_exit(&ring_);
}

void WriteRing::write_and_sync(int descriptor, uint64_t offset, ByteView data, Callback callback) {
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  io_uring_prep_write(entry, descriptor, data.data(), data.size(), offset);
  entry->rw_flags = RWF_DSYNC;
  if (!may_submit_inline_) entry->flags |= IOSQE_ASYNC;
  io_uring_sqe_set_data64(entry, next_request_id_);
  requests_.emplace(next_request_id_++, Request{descriptor, std::move(callback)});
  submit_entries(0);
}

void WriteRing::abandon_writes(int descriptor) {
  const auto is_running = [&](const auto& entry) {
    return entry.second.descriptor == descriptor && entry.second.callback_timer_id == 0;
  };
  while (std::any_of(requests_.begin(), requests_.end(), is_running)) {
    submit_entries(1);
    reap_completions();
  }
  absl::erase_if(requests_, [&](const auto& entry) {
    if (entry.second.descriptor != descriptor) return false;
    loop_.cancel_timer(entry.second.callback_timer_id);
    return true;
  });
}

void WriteRing::submit_entries(unsigned min_completion_count) {
  int result = 0;
  do {
    result = io_uring_submit_and_wait(&ring_, min_completion_count);
  } while (result == -EINTR || result == -EAGAIN);
  MINITX_CHECK(result >= 0, "io_uring_enter failed: errno={}", -result);
}

void WriteRing::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    const uint64_t request_id = io_uring_cqe_get_data64(completion);
    requests_.at(request_id).callback_timer_id =
        loop_.start_timer(TimePoint::min(), [this, request_id, result = completion->res] {
          requests_.extract(request_id).mapped().callback(result);
        });
    io_uring_cqe_seen(&ring_, completion);
  }
}

}  // namespace minitx
