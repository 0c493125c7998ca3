#include "node/serving/evaluator.h"

namespace minitx {

const Evaluation& Evaluator::evaluate_items(Request& request, bool respects_waiters) {
  evaluation_.failed_positions.clear();
  request.allocations.clear();
  find_failed_compares(request.prepare, context_.state.get_image(), evaluation_.failed_positions);
  if (!evaluation_.failed_positions.empty()) {
    evaluation_.result = Evaluation::Result::kFailedCompare;
  } else if (!choose_allocations(request, respects_waiters)) {
    evaluation_.result = Evaluation::Result::kBitShortage;
  } else {
    evaluation_.result = Evaluation::Result::kSuccess;
  }
  return evaluation_;
}

// Returns false, with no allocations, if an item finds too few bits that are clear and unlocked.
bool Evaluator::choose_allocations(Request& request, bool respects_waiters) {
  const Prepare& prepare = request.prepare;
  RangeIndex<const Request> chosen_bits;
  size_t indexed_count = 0;
  uint64_t previous_offset = 0;
  for (uint32_t position = 0; position < prepare.items.size(); ++position) {
    const PrepareItem& item = prepare.items[position];
    if (item.kind != ItemKind::kAllocate) continue;
    for (; indexed_count < request.allocations.size(); ++indexed_count) {
      chosen_bits.insert_access(
          make_bit_access(previous_offset, request.allocations[indexed_count]), &request);
    }
    previous_offset = item.offset;

    const auto mark_unavailable = [&](uint64_t offset, std::span<uint8_t> window) {
      chosen_bits.mark_bits(offset, window);
      locks_.mark_held_bits(offset, window);
    };
    const auto mark_contended = [&](uint64_t offset, std::span<uint8_t> window) {
      mark_unavailable(offset, window);
      if (respects_waiters) locks_.mark_awaited_bits(request.get_position(), offset, window);
    };
    const auto mark_contended_or_speculative = [&](uint64_t offset, std::span<uint8_t> window) {
      mark_contended(offset, window);
      context_.state.get_speculative_commits().mark_written_bits(offset, window);
    };
    const ByteView bitmap = context_.state.get_image().read(item.offset, item.length);
    const auto choose_bits = [&](BitAllocator::BitFilter filter) {
      return allocator_.choose_bits(item.offset, bitmap, item.operand, filter, request.allocations);
    };
    if (!choose_bits(mark_contended_or_speculative) && !choose_bits(mark_contended) &&
        !choose_bits(mark_unavailable)) {
      evaluation_.failed_positions.push_back(position);
      request.allocations.clear();
      return false;
    }
  }
  return true;
}

}  // namespace minitx
