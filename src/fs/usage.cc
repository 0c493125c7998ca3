#include "fs/usage.h"

#include <algorithm>

#include "base/bit_count.h"
#include "fs/errors.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

static_assert(BitCountQuery::kStrideBytes == kGroupBytes);

constexpr Duration kMaxRequestTimeout = std::chrono::seconds(2);
// The bitmaps of this many groups occupy a node for less than a millisecond.
constexpr uint64_t kGroupsPerRequest = BitCountQuery::kMaxBitmapCount;

Task<> read_one_node(Volume& volume, NodeId node_id, std::span<const Table> tables,
                     NodeUsage& usage) {
  const uint64_t group_count = volume.groups.get_group_count(node_id);
  for (const Table table : tables) {
    usage[table].unit_count = group_count * volume.geometry[table].unit_count;
    usage[table].free_count = usage[table].unit_count;
  }
  const Duration timeout = std::min(kMaxRequestTimeout, volume.options.timeout / 2);
  for (uint64_t first = 0; first < group_count && usage.has_answered; first += kGroupsPerRequest) {
    Minitransaction items;
    for (const Table table : tables) {
      const TableLayout& layout = volume.geometry[table];
      const BitCountQuery query = {
          get_offset(get_group_address(node_id, first)) + layout.bitmap_offset,
          layout.unit_count / 8, std::min(group_count - first, kGroupsPerRequest)};
      items.read(node_id, query.encode_offset(), sizeof(uint64_t));
    }
    const Result<TransactionResult> result =
        co_await volume.durable_channel.execute(items, Deadline::clock::now() + timeout).capture();
    usage.has_answered = result.ok();
    for (size_t index = 0; result.ok() && index < result->reads.size(); ++index) {
      usage[tables[index]].free_count -= parse_bytes<uint64_t>(result->reads[index]);
    }
  }
  co_return kDone;
}

// Takes the nodes that did not answer to be as full as the others.
std::optional<TableUsage> sum_usage(std::span<const NodeUsage> nodes, Table table) {
  TableUsage answered;
  uint64_t silent_unit_count = 0;
  for (const NodeUsage& node : nodes) {
    (node.has_answered ? answered.unit_count : silent_unit_count) += node[table].unit_count;
    if (node.has_answered) answered.free_count += node[table].free_count;
  }
  if (answered.unit_count == 0) return std::nullopt;
  const double free_share = static_cast<double>(answered.free_count) / answered.unit_count;
  return TableUsage{answered.unit_count + silent_unit_count,
                    answered.free_count + static_cast<uint64_t>(free_share * silent_unit_count)};
}

}  // namespace

Task<std::vector<NodeUsage>> read_node_usage(Volume& volume, std::span<const Table> tables) {
  co_await volume.groups.adopt_new_groups();
  std::vector<NodeUsage> nodes(volume.channel.get_node_count());
  const std::function<Task<>(size_t)> make_task = [&](size_t node_id) {
    return read_one_node(volume, node_id, tables, nodes[node_id]);
  };
  co_await run_in_parallel(nodes.size(), nodes.size(), make_task);
  co_return nodes;
}

Task<Usage> read_usage(Volume& volume) {
  static constexpr std::array kCountedTables = {Table::kInodes, Table::kBlocks};
  const Deadline deadline = volume.channel.make_deadline();
  do {
    const std::vector<NodeUsage> nodes = co_await read_node_usage(volume, kCountedTables);
    const std::optional<TableUsage> inodes = sum_usage(nodes, Table::kInodes);
    const std::optional<TableUsage> blocks = sum_usage(nodes, Table::kBlocks);
    if (inodes && blocks) {
      co_return Usage{inodes->unit_count, inodes->free_count, blocks->unit_count,
                      blocks->free_count};
    }
    co_await volume.channel.sleep_for(kMaxRequestTimeout / 100);
  } while (Deadline::clock::now() < deadline);
  co_return make_errno(ETIMEDOUT, "no node reported its usage: timeout_ms={}",
                       volume.options.timeout / std::chrono::milliseconds(1));
}

}  // namespace minitx::fs
