#include "fs/space_summary.h"

#include "fs/state_format.h"

namespace minitx::fs {

static_assert(kSpaceSummaryAddress == get_fence_address(0) + sizeof(uint64_t));

void SpaceSummary::set_hint(uint8_t bit, NodeId node_id, bool value) {
  if (get_hint(bit, node_id) == value) return;
  const uint8_t mask = bit << node_id % 2 * 4;
  hints_[node_id / 2] ^= mask;
  if (node_id / 2 < kSpaceSummaryBytes) changed_mask_[node_id / 2] |= mask;
}

Task<> SpaceSummary::synchronize_hints() {
  const Deadline now = Deadline::clock::now();
  next_load_time_ = now + kFullHintDuration;
  const StoredHints sent_mask = std::exchange(changed_mask_, {});
  Minitransaction items;
  items.read(0, kSpaceSummaryAddress, kSpaceSummaryBytes);
  if (std::ranges::max(sent_mask) != 0) {
    items.write(0, kSpaceSummaryAddress, view_bytes(hints_).substr(0, kSpaceSummaryBytes),
                view_bytes(sent_mask));
  }
  Channel::Exchange exchange = channel_.send(items, now + kProbeTimeout, std::nullopt);
  const TransactionResult result = co_await exchange;
  if (!result.status.ok()) co_return kDone;
  for (size_t index = 0; index < kSpaceSummaryBytes; ++index) {
    const uint8_t own_mask = sent_mask[index] | changed_mask_[index];
    hints_[index] = (hints_[index] & own_mask) | (result.reads[0][index] & ~own_mask);
  }
  co_return kDone;
}

Task<> SpaceSummary::synchronize_until_stored() {
  co_await synchronize_hints();
  while (has_changes()) co_await synchronize_hints();
  co_return kDone;
}

void SpaceSummary::start_synchronization() {
  if (has_changes() || Deadline::clock::now() >= next_load_time_)
    channel_.start_background_task(kSpaceSummaryAddress, synchronize_until_stored());
}

}  // namespace minitx::fs
