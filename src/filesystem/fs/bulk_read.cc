#include "fs/bulk_read.h"

#include <algorithm>
#include <numeric>

#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxBatchBytes = size_t{1} << 20;
constexpr size_t kMaxBatchRangeCount = 512;
constexpr size_t kMaxRunningBatchCount = 8;

// Indexes into the ranges.
using Batch = std::vector<size_t>;

std::vector<Batch> make_batches(std::span<const Range> ranges) {
  std::vector<size_t> order(ranges.size());
  std::iota(order.begin(), order.end(), 0);
  std::sort(order.begin(), order.end(), [&](size_t left, size_t right) {
    return ranges[left].address < ranges[right].address;
  });
  std::vector<Batch> batches;
  size_t batch_bytes = 0;
  for (const size_t index : order) {
    if (batches.empty() || batch_bytes >= kMaxBatchBytes ||
        batches.back().size() == kMaxBatchRangeCount ||
        get_node_id(ranges[batches.back()[0]].address) != get_node_id(ranges[index].address)) {
      batches.emplace_back();
      batch_bytes = 0;
    }
    batches.back().push_back(index);
    batch_bytes += ranges[index].length;
  }
  return batches;
}

Task<> read_batch(Channel& channel, std::span<const Range> ranges, const Batch& batch,
                  std::vector<Bytes>& contents) {
  Minitransaction items;
  for (const size_t index : batch) {
    const Range& range = ranges[index];
    items.read(get_node_id(range.address), get_offset(range.address), range.length);
  }
  TransactionResult result = co_await channel.execute(items, channel.make_deadline());
  for (size_t index = 0; index < batch.size(); ++index) {
    contents[batch[index]] = std::move(result.reads[index]);
  }
  co_return kDone;
}

}  // namespace

Task<std::vector<Bytes>> read_ranges(Channel& channel, std::span<const Range> ranges) {
  const std::vector<Batch> batches = make_batches(ranges);
  std::vector<Bytes> contents(ranges.size());
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return read_batch(channel, ranges, batches[index], contents);
  };
  co_await run_in_parallel(batches.size(), kMaxRunningBatchCount, make_task);
  co_return contents;
}

Task<std::vector<Bytes>> read_ranges_sequentially(Channel& channel, std::span<const Range> ranges) {
  const std::vector<Batch> batches = make_batches(ranges);
  std::vector<Bytes> contents(ranges.size());
  for (const Batch& batch : batches) co_await read_batch(channel, ranges, batch, contents);
  co_return contents;
}

Task<std::vector<Bytes>> read_group_headers(Channel& channel, std::span<const Address> groups) {
  std::vector<Range> ranges;
  for (const Address group : groups) ranges.push_back({group, kGroupHeaderBytes});
  co_return co_await read_ranges(channel, ranges);
}

}  // namespace minitx::fs
