#include "node/serving/evaluator.h"

#include <algorithm>

namespace minitx {
namespace {

// A batch ends when its bits are taken. This ends one whose members keep aborting instead.
constexpr Duration kMaxBatchSpan = 2s;

// Does nothing if `member` is null or its batch is too old.
void join_batch(Request& request, const LockOwner* member) {
  if (member == nullptr) return;
  const Duration start_time = member->get_position().first;
  // Clients choose both times, so a signed difference could overflow.
  const uint64_t span_ticks =
      static_cast<uint64_t>(request.priority.start_time.count()) - start_time.count();
  if (span_ticks <= uint64_t{kMaxBatchSpan.count()}) request.leader_start_time = start_time;
}

}  // namespace

LockOwner* Evaluator::evaluate_request(Request& request, bool has_turn) {
  request.is_batched = false;
  // A request with one participant holds no lock, so it cannot starve the waiters that it passes.
  const bool respects_waiters = request.is_distributed() && !has_turn;
  request.is_observer = !request.is_distributed() && !request.prepare.is_update &&
                        request.prepare.reservation_us == 0;
  failed_positions_.clear();
  request.allocations.clear();
  find_failed_compares(request.prepare, context_.state.get_image(), failed_positions_);
  if (!failed_positions_.empty()) {
    collect_failure_accesses(request);
    // A request that holds locks on other nodes takes a turn only if it need not wait for it.
    if (request.prepare.reservation_us != 0 && request.is_distributed() &&
        (locks_.is_reserved(request.accesses) || locks_.find_earlier_waiter(request) != nullptr)) {
      request.prepare.reservation_us = 0;
      collect_failure_accesses(request);
    }
    // A first failure waits only for undecided writes, never for its turn.
    if (request.prepare.reservation_us == 0) return locks_.find_holder(request.accesses, false);
  } else {
    if (!choose_allocations(request, respects_waiters)) return evaluate_shortage(request);
    collect_accesses(request);
    // Turns exclude each other.
    if (request.prepare.is_turn_request) {
      for (Access& access : request.accesses) access.mode = AccessMode::kWrite;
    }
  }
  LockOwner* holder = locks_.find_holder(request.accesses, true);
  // Behind older waiters, each read of a range that many updates share would cost them a round
  // trip.
  if (has_turn || request.is_observer) return holder;
  if (holder == nullptr && !respects_waiters) return locks_.find_batched_waiter(request);
  LockOwner* waiter = locks_.find_earlier_waiter(request);
  return waiter != nullptr ? waiter : holder;
}

// An allocate item may fail only while nobody holds a lock in its range. On a busy bitmap that
// never happens by itself, since each freed bit makes another waiter a holder. So these waiters
// form a batch at the position of the first, which no later update of the range passes: they take
// the remaining bits, and then fail together. See journal/exhausted-bitmaps.md.
LockOwner* Evaluator::evaluate_shortage(Request& request) const {
  const auto add_accesses = [&](ItemKind kind) {
    for (const PrepareItem& item : request.prepare.items) {
      if (item.kind == kind) request.accesses.push_back(get_item_access(item));
    }
  };
  request.accesses.clear();
  add_accesses(ItemKind::kCompare);
  const bool has_locked_compare = locks_.find_holder(request.accesses, true) != nullptr;
  add_accesses(ItemKind::kAllocate);
  LockOwner* holder = locks_.find_holder(request.accesses, true);
  if (holder == nullptr) return nullptr;

  // A batch must not pass on a wait for another range, or for a failed node. For the same reason it
  // does not queue behind an ordinary waiter.
  request.is_batched = !has_locked_compare && !locks_.has_stalled_holder(request.accesses);
  if (request.is_batched) join_batch(request, locks_.find_batched_waiter(request));
  LockOwner* waiter = request.is_batched ? locks_.find_batched_waiter(request)
                                         : locks_.find_earlier_waiter(request);
  return waiter != nullptr ? waiter : holder;
}

// A failure reads the compare items only, but shows every bit of the failed ones. Sessions that
// ask for a reservation on a failed range exclude each other, as writers do.
void Evaluator::collect_failure_accesses(Request& request) const {
  const Prepare& prepare = request.prepare;
  request.accesses.clear();
  for (uint32_t position = 0; position < prepare.items.size(); ++position) {
    if (prepare.items[position].kind != ItemKind::kCompare) continue;
    Access access = get_item_access(prepare.items[position]);
    if (std::binary_search(failed_positions_.begin(), failed_positions_.end(), position)) {
      access.mask = nullptr;
      if (prepare.reservation_us != 0) access.mode = AccessMode::kWrite;
    }
    request.accesses.push_back(access);
  }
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
    const auto mark_undesirable = [&](uint64_t offset, std::span<uint8_t> window) {
      mark_contended(offset, window);
      context_.state.get_speculative_commits().mark_written_bits(offset, window);
    };
    const ByteView bitmap = context_.state.get_image().read(item.offset, item.length);
    const auto choose_bits = [&](BitAllocator::BitFilter filter) {
      return allocator_.choose_bits(item.offset, bitmap, item.operand, filter, request.allocations);
    };
    if (!choose_bits(mark_undesirable) && !choose_bits(mark_contended) &&
        !choose_bits(mark_unavailable)) {
      failed_positions_.push_back(position);
      request.allocations.clear();
      return false;
    }
  }
  return true;
}

}  // namespace minitx
