#include "runtime/sync_submitter.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <span>
#include <utility>

#include "config/files.h"

namespace minitx {

SyncSubmitter::~SyncSubmitter() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

Status SyncSubmitter::submit_sync(int descriptor, const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (Status status = reap_syncs(path); !status.ok()) return status;
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_FDSYNC;
  request.aio_fildes = descriptor;
  iocb* requests = &request;
  if ((context_ != 0 || syscall(SYS_io_setup, kMaxSyncCount, &context_) == 0) &&
      syscall(SYS_io_submit, context_, 1L, &requests) == 1) {
    ++sync_count_;
    return {};
  }
  if (!std::exchange(has_logged_warning_, true)) {
    const Status status = make_system_error("use Linux AIO for", path);
    spdlog::warn("early results wait for a sync; check fs.aio-max-nr: {}", status.message());
  }
  return fdatasync(descriptor) == 0 ? Status() : make_system_error("sync", path);
}

Status SyncSubmitter::reap_syncs(const std::string& path) {
  if (sync_count_ < kMaxSyncCount) return {};
  std::array<io_event, kMaxSyncCount> events{};
  long count = 0;
  do {
    count = syscall(SYS_io_getevents, context_, 1L, kMaxSyncCount, events.data(), nullptr);
  } while (count < 0 && errno == EINTR);
  if (count < 0) return make_system_error("wait for a sync of", path);
  sync_count_ -= count;
  for (const io_event& event : std::span(events).first(count)) {
    errno = static_cast<int>(-event.res);
    if (event.res < 0) return make_system_error("sync", path);
  }
  return {};
}

}  // namespace minitx
