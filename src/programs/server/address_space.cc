#include "server/address_space.h"

#include "base/errors.h"
#include "server/process_filter.h"
#include "storage/memory_image.h"

namespace minitx {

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

}  // namespace minitx
