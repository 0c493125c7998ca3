#include "node/serving/evaluator.h"

#include <algorithm>

namespace minitx {

const Evaluation& Evaluator::evaluate_items(Request& request, bool respects_waiters) {
  std::vector<uint32_t>& failed_positions = evaluation_.failed_positions;
  failed_positions.clear();
  find_failed_compares(request.prepare, context_.state.get_image(), failed_positions);
  const size_t failed_compare_count = failed_positions.size();
  evaluation_.result =
      failed_compare_count == 0 ? Evaluation::Result::kSuccess : Evaluation::Result::kFailedCompare;
  if (request.cost.allocated_bit_count == 0) return evaluation_;

  collect_demands(request);
  for (auto first = demands_.begin(); first != demands_.end();) {
    uint64_t end_offset = first->end_offset;
    auto last = first;
    for (; last != demands_.end() && last->offset < end_offset; ++last) {
      end_offset = std::max(end_offset, last->end_offset);
    }
    choose_allocations(request, respects_waiters, {first, last}, end_offset);
    first = last;
  }
  for (const AllocationDemand& demand : demands_) {
    if (!demand.is_satisfied) failed_positions.push_back(demand.item_position);
  }
  if (failed_positions.size() > failed_compare_count) {
    evaluation_.result = Evaluation::Result::kBitShortage;
    std::ranges::sort(failed_positions);
  }
  if (!failed_positions.empty()) request.allocations.clear();
  return evaluation_;
}

// Fills `demands_`, by offset, with views of `request.allocations`.
void Evaluator::collect_demands(Request& request) {
  const std::vector<PrepareItem>& items = request.prepare.items;
  demands_.clear();
  size_t bit_count = 0;
  for (uint32_t position = 0; position < items.size(); ++position) {
    const PrepareItem& item = items[position];
    if (item.kind != ItemKind::kAllocate) continue;
    demands_.push_back({item.offset, item.offset + item.length, position, {}});
    bit_count += item.operand;
  }
  request.allocations.resize(bit_count);
  std::span<uint64_t> bit_indexes = request.allocations;
  for (AllocationDemand& demand : demands_) {
    demand.bit_indexes = bit_indexes.first(items[demand.item_position].operand);
    bit_indexes = bit_indexes.subspan(demand.bit_indexes.size());
  }
  std::ranges::sort(demands_, {}, [](const AllocationDemand& demand) {
    return std::pair(demand.offset, demand.item_position);
  });
}

// The ranges of `demands` cover the bytes from the offset of the first to `end_offset`, and overlap
// no other demand.
void Evaluator::choose_allocations(const Request& request, bool respects_waiters,
                                   std::span<AllocationDemand> demands, uint64_t end_offset) {
  const uint64_t begin_offset = demands.front().offset;
  const ByteView bitmap = context_.state.get_image().read(begin_offset, end_offset - begin_offset);
  const auto choose_bits = [&](BitAllocator::BitFilter filter) {
    return allocator_.choose_bits(begin_offset, bitmap, demands, filter);
  };
  const auto mark_unavailable = [&](uint64_t offset, std::span<uint8_t> window) {
    locks_.mark_held_bits(offset, window);
  };
  if (evaluation_.result == Evaluation::Result::kFailedCompare) {
    // The request takes no bit, but the holder of a clear bit may have committed already.
    choose_bits(mark_unavailable);
    return;
  }
  const auto mark_contended = [&](uint64_t offset, std::span<uint8_t> window) {
    mark_unavailable(offset, window);
    if (respects_waiters) locks_.mark_awaited_bits(request.get_position(), offset, window);
  };
  const auto mark_undesirable = [&](uint64_t offset, std::span<uint8_t> window) {
    mark_contended(offset, window);
    context_.state.get_speculative_commits().mark_written_bits(offset, window);
  };
  if (!choose_bits(mark_undesirable) && !choose_bits(mark_contended)) choose_bits(mark_unavailable);
}

}  // namespace minitx
