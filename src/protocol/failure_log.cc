#include "protocol/failure_log.h"

#include <xxhash.h>

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

uint64_t compute_chain_hash(const FailureEntry& entry, uint64_t previous_hash) {
  const Bytes encoded = encode(entry.node_id, entry.ballot, entry.end_lsn, entry.primary_address);
  return XXH3_64bits_withSeed(encoded.data(), encoded.size(), previous_hash);
}

}  // namespace

const FailureEntry* FailureLog::find_latest_entry(NodeId node_id) const {
  if (node_id >= entry_indexes_.size() || entry_indexes_[node_id].empty()) return nullptr;
  return &entries_[entry_indexes_[node_id].back()];
}

bool FailureLog::is_lost(NodeId node_id, Lsn lsn) const {
  if (node_id >= entry_indexes_.size()) return false;
  // The first takeover after the point's ballot decides: later ones keep all that it kept.
  const std::vector<uint32_t>& indexes = entry_indexes_[node_id];
  const auto takeover = std::partition_point(indexes.begin(), indexes.end(), [&](uint32_t index) {
    return entries_[index].ballot <= get_lsn_ballot(lsn);
  });
  return takeover != indexes.end() && lsn > entries_[*takeover].end_lsn;
}

void FailureLog::append_entry(FailureEntry entry) {
  entry.chain_hash = compute_chain_hash(entry, get_chain_hash(get_epoch()));
  if (entry.node_id != kMarkerNodeId) {
    if (entry.node_id >= entry_indexes_.size()) entry_indexes_.resize(entry.node_id + 1);
    entry_indexes_[entry.node_id].push_back(get_epoch());
  }
  entries_.push_back(std::move(entry));
}

StatusOr<std::span<const FailureEntry>> FailureLog::find_missing_entries(
    FailureEpoch start_epoch, std::span<const FailureEntry> entries) const {
  if (start_epoch > get_epoch()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "failure log has a gap: start_epoch={} local_epoch={}", start_epoch,
                      get_epoch());
  }
  uint64_t chain_hash = get_chain_hash(start_epoch);
  FailureEpoch epoch = start_epoch;
  for (const FailureEntry& entry : entries) {
    chain_hash = compute_chain_hash(entry, chain_hash);
    ++epoch;
    const bool is_valid = entry.node_id < kMaxNodeCount || entry.node_id == kMarkerNodeId;
    if (!is_valid || entry.chain_hash != chain_hash ||
        (epoch <= get_epoch() && get_chain_hash(epoch) != chain_hash)) {
      return make_error(StatusCode::kCorruption,
                        "failure logs diverge: failure_epoch={} node_id={}", epoch, entry.node_id);
    }
  }
  return entries.subspan(std::min<size_t>(entries.size(), get_epoch() - start_epoch));
}

Status FailureLog::merge_entries(FailureEpoch start_epoch, std::span<const FailureEntry> entries) {
  const auto missing_entries = find_missing_entries(start_epoch, entries);
  if (!missing_entries.ok()) return missing_entries.status();
  for (const FailureEntry& entry : *missing_entries) append_entry(entry);
  return {};
}

}  // namespace minitx
