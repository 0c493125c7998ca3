#include "fs/placement.h"

#include <algorithm>

#include "fs/errors.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

using Clock = std::chrono::steady_clock;

// These constants affect only the balance of the nodes: the parent's node is always a valid choice.
constexpr Duration kExclusionDuration = std::chrono::seconds(5);
constexpr int kMaxDrawCount = 4;

// An update cannot serve as the probe: once a silent node may have its items, its outcome is
// unknown until that node returns.
Task<bool> check_candidate(Volume& volume, NodeId node_id, Deadline deadline) {
  const Clock::time_point now = Clock::now();
  if (now < volume.exclusion_end_times[node_id]) co_return false;
  // Leaves half of a short timeout to the update.
  const Duration timeout = std::min(kProbeTimeout, (deadline - now) / (2 * kMaxDrawCount));
  const bool is_serving = co_await volume.durable_channel.probe_node(node_id, timeout);
  if (!is_serving) volume.exclusion_end_times[node_id] = Clock::now() + kExclusionDuration;
  co_return is_serving;
}

Task<> record_if_serving(Volume& volume, NodeId node_id, Duration timeout,
                         std::vector<NodeId>& serving_node_ids) {
  const bool is_serving = co_await volume.durable_channel.probe_node(node_id, timeout);
  if (is_serving) serving_node_ids.push_back(node_id);
  co_return kDone;
}

}  // namespace

Task<std::vector<NodeId>> list_serving_nodes(Volume& volume, std::vector<NodeId> node_ids,
                                             Duration timeout) {
  std::vector<NodeId> serving_node_ids;
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return record_if_serving(volume, node_ids[index], timeout, serving_node_ids);
  };
  co_await run_in_parallel(node_ids.size(), kMaxNodeCount, make_task);
  co_return serving_node_ids;
}

Task<NodeId> choose_node(Volume& volume, InodeId parent, uint32_t type,
                         std::optional<NodeId> node_id, Deadline deadline) {
  Channel& channel = volume.channel;
  if (node_id) {
    if (*node_id >= channel.get_node_count()) channel.refresh_membership();
    if (*node_id < channel.get_node_count()) co_return *node_id;
    co_return make_errno(EINVAL, "no such node: node_id={} node_count={}", *node_id,
                         channel.get_node_count());
  }
  if (type != S_IFDIR) co_return parent.get_node_id();
  channel.refresh_membership();
  co_return co_await choose_serving_node(volume, parent.get_node_id(), deadline);
}

Task<NodeId> choose_serving_node(Volume& volume, NodeId default_id, Deadline deadline) {
  const Channel& channel = volume.channel;
  for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
    const NodeId candidate_id = volume.free_space.draw_node();
    if (candidate_id == default_id) break;
    if (channel.get_group_count(candidate_id) == 0) continue;
    const bool is_serving = co_await check_candidate(volume, candidate_id, deadline);
    if (is_serving) co_return candidate_id;
  }
  co_return default_id;
}

}  // namespace minitx::fs
