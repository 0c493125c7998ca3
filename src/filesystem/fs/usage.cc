#include "fs/usage.h"

#include <algorithm>
#include <bit>

#include "fs/bulk_read.h"
#include "fs/placement.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxRunningNodeCount = 16;
constexpr size_t kMaxSampledGroupCount = 256;
constexpr Duration kMaxUsageProbeTimeout = std::chrono::seconds(2);

Duration get_usage_probe_timeout(const Volume& volume) {
  return std::min(kMaxUsageProbeTimeout, volume.options.timeout / 2);
}

// Removes the groups of the nodes that do not answer, unless that is all of them.
Task<> remove_unavailable_groups(Volume& volume, std::vector<Address>& groups) {
  std::vector<NodeId> node_ids;
  for (const Address group : groups) {
    if (std::ranges::count(node_ids, get_node_id(group)) == 0)
      node_ids.push_back(get_node_id(group));
  }
  const std::vector<NodeId> serving_node_ids =
      co_await list_serving_nodes(volume, node_ids, get_usage_probe_timeout(volume));
  if (serving_node_ids.empty()) co_return kDone;
  std::erase_if(groups, [&](Address group) {
    return std::ranges::count(serving_node_ids, get_node_id(group)) == 0;
  });
  co_return kDone;
}

Task<> adopt_serving_nodes(Volume& volume) {
  co_await volume.groups.refresh_groups();
  std::vector<NodeId> node_ids;
  for (NodeId node_id = 0; node_id < volume.channel.get_node_count(); ++node_id) {
    if (volume.groups.has_new_groups(node_id)) node_ids.push_back(node_id);
  }
  const std::vector<NodeId> serving_node_ids =
      co_await list_serving_nodes(volume, node_ids, get_usage_probe_timeout(volume));
  for (const NodeId node_id : serving_node_ids) {
    co_await volume.groups.adopt_groups(node_id, volume.channel.make_deadline());
  }
  co_return kDone;
}

uint64_t count_free_units(const TableLayout& layout, ByteView header) {
  uint64_t free_count = layout.unit_count;
  for (const char byte : header.substr(layout.bitmap_offset, layout.unit_count / 8)) {
    free_count -= std::popcount(static_cast<uint8_t>(byte));
  }
  return free_count;
}

Task<> count_node_units(Volume& volume, NodeId node_id, uint64_t max_group_count,
                        NodeUsage& usage) {
  const uint64_t group_count = usage.tables[0].unit_count / volume.geometry[kTables[0]].unit_count;
  const uint64_t sampled_count = std::min(group_count, max_group_count);
  for (uint64_t index = 0; index < sampled_count;) {
    std::vector<Address> groups;
    for (; index < sampled_count && groups.size() < kMaxSampledGroupCount; ++index) {
      groups.push_back(get_group_address(node_id, index * group_count / sampled_count));
    }
    const std::vector<Bytes> headers = co_await read_group_headers(volume.channel, groups);
    for (const Bytes& header : headers) {
      for (const Table table : kTables) {
        usage.tables[static_cast<size_t>(table)].free_count +=
            count_free_units(volume.geometry[table], header);
      }
    }
  }
  for (TableUsage& table : usage.tables)
    table.free_count = table.free_count * group_count / std::max<uint64_t>(sampled_count, 1);
  usage.is_available = true;
  co_return kDone;
}

}  // namespace

Task<std::vector<NodeUsage>> read_node_usage(Volume& volume, uint64_t max_group_count) {
  co_await adopt_serving_nodes(volume);
  std::vector<NodeUsage> nodes(volume.channel.get_node_count());
  std::vector<NodeId> node_ids;
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    const uint64_t group_count = volume.groups.get_group_count(node_id);
    node_ids.push_back(node_id);
    for (const Table table : kTables) {
      nodes[node_id].tables[static_cast<size_t>(table)].unit_count =
          group_count * volume.geometry[table].unit_count;
    }
  }
  node_ids = co_await list_serving_nodes(volume, node_ids, get_usage_probe_timeout(volume));
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return count_node_units(volume, node_ids[index], max_group_count, nodes[node_ids[index]]);
  };
  co_await run_in_parallel(node_ids.size(), kMaxRunningNodeCount, make_task);
  co_return nodes;
}

Task<Usage> read_usage(Volume& volume) {
  co_await adopt_serving_nodes(volume);
  const std::vector<Address> groups = volume.groups.list_groups();
  std::vector<Address> sample;
  std::sample(groups.begin(), groups.end(), std::back_inserter(sample), kMaxSampledGroupCount,
              volume.random);
  co_await remove_unavailable_groups(volume, sample);
  const std::vector<Bytes> headers = co_await read_group_headers(volume.channel, sample);
  const auto estimate_free_count = [&](Table table) {
    uint64_t free_count = 0;
    for (const Bytes& header : headers)
      free_count += count_free_units(volume.geometry[table], header);
    return free_count * groups.size() / sample.size();
  };
  co_return Usage{.inode_count = groups.size() * volume.geometry[Table::kInodes].unit_count,
                  .free_inode_count = estimate_free_count(Table::kInodes),
                  .block_count = groups.size() * volume.geometry[Table::kBlocks].unit_count,
                  .free_block_count = estimate_free_count(Table::kBlocks)};
}

}  // namespace minitx::fs
