#include "bench/footprint.h"

#include <algorithm>

#include "base/errors.h"
#include "bench/stored_bitmap.h"
#include "fs/group_table.h"

namespace minitx::bench {
namespace {

constexpr uint64_t kMaxBatchBytes = uint64_t{1} << 20;
// The first host of a run may erase a bitmap and then write another one while the others check.
constexpr int kMaxCheckCount = 3;

Status check_cluster_size(Client& client, const Footprint& footprint) {
  if (client.get_node_count() < footprint.node_count) {
    return make_error(StatusCode::kInvalidArgument,
                      "the cluster has too few nodes: node_count={} required_node_count={}",
                      client.get_node_count(), footprint.node_count);
  }
  for (NodeId node_id = footprint.first_node_id; node_id < footprint.node_count; ++node_id) {
    const uint64_t node_bytes = *client.get_node_size(node_id);
    if (node_bytes >= footprint.get_end()) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "node too small: node_id={} size_bytes={} required_bytes={}", node_id,
                      node_bytes, footprint.get_end());
  }
  return {};
}

// Executes and clears `reads`.
Status check_batch(Session& session, Minitransaction& reads) {
  if (reads.get_items().empty()) return {};
  const TransactionResult result = session.execute(reads);
  MINITX_RETURN_IF_ERROR(result.status);
  for (size_t index = 0; index < result.reads.size(); ++index) {
    const size_t position = find_other_data(result.reads[index]);
    if (position == ByteView::npos) continue;
    const Minitransaction::Item& item = reads.get_items()[index];
    return make_error(StatusCode::kFailedPrecondition,
                      "the run would overwrite data that no benchmark wrote: node_id={} offset={}; "
                      "use another cluster, or pass --overwrite",
                      item.node_id, item.offset + position);
  }
  reads.clear();
  return {};
}

// Ignores the bytes below `min_offset`.
Status check_node(Session& session, const Footprint& footprint, NodeId node_id,
                  uint64_t min_offset) {
  Minitransaction reads;
  uint64_t batch_bytes = 0;
  for (uint64_t index = 0; index < footprint.range_count; ++index) {
    const uint64_t begin = footprint.offset + index * footprint.stride_bytes;
    const uint64_t end = begin + footprint.range_bytes;
    for (uint64_t offset = std::max(begin, min_offset); offset < end; offset += kMaxBatchBytes) {
      reads.read(node_id, offset, std::min(kMaxBatchBytes, end - offset));
      batch_bytes += reads.get_items().back().length;
      if (batch_bytes < kMaxBatchBytes && reads.get_items().size() < kMaxItemCount) continue;
      MINITX_RETURN_IF_ERROR(check_batch(session, reads));
      batch_bytes = 0;
    }
  }
  return check_batch(session, reads);
}

Status check_contents(Client& client, std::initializer_list<Footprint> footprints,
                      const std::optional<BitmapHeader>& bitmap) {
  const std::unique_ptr<Session> session = client.create_session();
  fs::FileSystemExtent file_system(client);
  for (const Footprint& footprint : footprints) {
    for (NodeId node_id = footprint.first_node_id; node_id < footprint.node_count; ++node_id) {
      MINITX_RETURN_IF_ERROR(
          file_system.check_no_overlap(node_id, footprint.offset, footprint.get_end()));
      const uint64_t min_offset = bitmap && node_id == 0 ? kBitmapOffset + bitmap->bitmap_bytes : 0;
      MINITX_RETURN_IF_ERROR(check_node(*session, footprint, node_id, min_offset));
    }
  }
  return {};
}

}  // namespace

Status claim_footprints(Client& client, const BenchOptions& options,
                        std::initializer_list<Footprint> footprints, bool keeps_bitmap) {
  for (const Footprint& footprint : footprints) {
    MINITX_RETURN_IF_ERROR(check_cluster_size(client, footprint));
  }
  for (int check_count = 1;; ++check_count) {
    MINITX_ASSIGN_OR_RETURN(const std::optional<BitmapHeader> bitmap, find_stored_bitmap(client));
    Status status = options.overwrites_data ? Status() : check_contents(client, footprints, bitmap);
    if (status.ok()) return bitmap && !keeps_bitmap ? erase_stored_bitmap(client, *bitmap) : status;
    if (status.code() != StatusCode::kFailedPrecondition || check_count == kMaxCheckCount) {
      return status;
    }
  }
}

}  // namespace minitx::bench
