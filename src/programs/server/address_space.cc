#include "server/address_space.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/errors.h"
#include "server/process_filter.h"
#include "storage/memory_image.h"

namespace minitx {
namespace {

// See journal/bugs/DX6-DX10-DX12.md for the measured peaks.
constexpr size_t kThreadStackBytes = size_t{256} << 10;
constexpr uint64_t kMaxBufferBytes = uint64_t{96} << 20;
constexpr uint64_t kMaxQueuedRequestBytes = uint64_t{32} << 20;
constexpr uint64_t kMaxUnsyncedBytes = uint64_t{16} << 20;
constexpr uint64_t kMaxScanCacheBytes = uint64_t{32} << 20;
constexpr uint64_t kMaxDeferredWriteBytes = uint64_t{64} << 20;

}  // namespace

Status check_local_address_space(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes) {
  for (const ClusterProcess& process : processes) {
    if (process.is_manager()) continue;
    const Status status = MemoryImage::check_mappable(config.nodes[*process.node_id].size_bytes);
    if (status.ok() || keep_local_processes({process}).empty()) continue;
    return make_error(status.code(), "{} {}", process.get_name(), status.message());
  }
  return {};
}

void apply_address_space_limit(Settings& settings, ReplicaOptions& options) {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  // A second arena reserves 64 MiB.
  mallopt(M_ARENA_MAX, 1);
  settings.max_buffer_bytes =
      std::min(settings.max_buffer_bytes.value_or(UINT64_MAX), kMaxBufferBytes);
  settings.max_queued_request_bytes =
      std::min(settings.max_queued_request_bytes, kMaxQueuedRequestBytes);
  options.max_unpersisted_bytes = options.storage.max_unsynced_bytes = kMaxUnsyncedBytes;
  options.storage.max_reused_frame_bytes = kMaxUnsyncedBytes;
  options.storage.max_scan_cache_bytes = kMaxScanCacheBytes;
  options.storage.max_deferred_write_bytes = kMaxDeferredWriteBytes;
}

}  // namespace minitx
