#include "bench/footprint.h"

#include "base/errors.h"
#include "fs/group_table.h"

namespace minitx::bench {

Status check_footprint(Client& client, const BenchOptions& options, uint32_t node_count,
                       uint64_t size_bytes) {
  if (client.get_node_count() < node_count) {
    return make_error(StatusCode::kInvalidArgument,
                      "the cluster has too few nodes: node_count={} required_node_count={}",
                      client.get_node_count(), node_count);
  }
  fs::FileSystemExtent file_system(client);
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    const uint64_t node_bytes = *client.get_node_size(node_id);
    if (node_bytes < size_bytes) {
      return make_error(StatusCode::kInvalidArgument,
                        "node too small: node_id={} size_bytes={} required_bytes={}", node_id,
                        node_bytes, size_bytes);
    }
    const Status status = file_system.check_no_overlap(node_id, 0, size_bytes);
    if (status.code() == StatusCode::kFailedPrecondition) {
      return make_error(status.code(),
                        "the run would destroy the cluster's file system: node_id={} "
                        "size_bytes={} limit={}; use another cluster",
                        node_id, size_bytes, fs::kGroupBytes);
    }
    MINITX_RETURN_IF_ERROR(status);
  }
  if (options.overwrites_data) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the run destroys any data at the start of its nodes: node_count={} "
                    "size_bytes={}; pass --overwrite if no application uses those bytes",
                    node_count, size_bytes);
}

}  // namespace minitx::bench
