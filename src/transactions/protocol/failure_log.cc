#include "protocol/failure_log.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "base/safety_rules.h"

namespace minitx {
namespace {

uint64_t compute_entry_hash(const FailureEntry& entry) {
  const Bytes encoded = encode(entry.node_id, entry.ballot, entry.end_lsn, entry.primary_address);
  return XXH3_64bits(encoded.data(), encoded.size()) + entry.term_id;
}

// The markers of releases up to 0.2.1 had an end_lsn of 0.
uint64_t compute_chain_hash(const FailureEntry& entry, uint64_t previous_hash) {
  const Lsn end_lsn = entry.node_id == kMarkerNodeId ? 0 : entry.end_lsn;
  const Bytes encoded = encode(entry.node_id, entry.ballot, end_lsn, entry.primary_address);
  return XXH3_64bits_withSeed(encoded.data(), encoded.size(), previous_hash);
}

}  // namespace

bool FailureEntry::read_fixed(Decoder& decoder) {
  const auto read_values = [&](auto&... values) { return (decoder.read_fixed(values) && ...); };
  term_id = 0;
  if (!read_values(node_id, ballot, end_lsn, primary_address, digest)) return false;
  const Ballot flags = std::exchange(ballot, ballot & ~(kTermIdFlag | kImpliedAcceptanceFlag));
  implies_acceptance = (flags & kImpliedAcceptanceFlag) != 0;
  return (flags & kTermIdFlag) == 0 || (read_values(term_id) && term_id != 0);
}

FailureLogSummary FailureLog::create_summary() const {
  FailureLogSummary summary{get_epoch()};
  for (uint64_t distance = 0; distance < get_epoch(); distance = 2 * distance + 1) {
    summary.digests.push_back(get_digest(get_epoch() - distance));
  }
  return summary;
}

FailureEpoch FailureLog::find_common_epoch(const FailureLogSummary& summary) const {
  uint64_t distance = 0;
  for (const uint64_t digest : summary.digests) {
    if (distance >= summary.epoch) break;
    const FailureEpoch epoch = summary.epoch - distance;
    if (epoch <= get_epoch() && get_digest(epoch) == digest) return epoch;
    distance = 2 * distance + 1;
  }
  return 0;
}

FailureEpoch FailureLog::find_common_epoch(FailureEpoch start_epoch,
                                           std::span<const FailureEntry> entries) const {
  const uint64_t epoch = uint64_t{start_epoch} + entries.size();
  const bool is_common =
      !entries.empty() && epoch <= get_epoch() && get_digest(epoch) == entries.back().digest;
  return is_common ? epoch : 0;
}

const FailureEntry* FailureLog::find_latest_entry(NodeId node_id) const {
  if (node_id >= entry_indexes_.size() || entry_indexes_[node_id].empty()) return nullptr;
  return &entries_[entry_indexes_[node_id].back()];
}

const FailureEntry* FailureLog::find_entry(NodeId node_id, Ballot ballot) const {
  if (node_id >= entry_indexes_.size()) return nullptr;
  const std::vector<uint32_t>& indexes = entry_indexes_[node_id];
  const auto found = std::find_if(indexes.rbegin(), indexes.rend(),
                                  [&](uint32_t index) { return entries_[index].ballot == ballot; });
  return found == indexes.rend() ? nullptr : &entries_[*found];
}

bool FailureLog::is_lost(NodeId node_id, Lsn lsn) const {
  return find_losing_entry(node_id, lsn) != nullptr;
}

bool FailureLog::has_implied_acceptance(NodeId node_id, Lsn lsn) const {
  const FailureEntry* entry = find_losing_entry(node_id, lsn);
  return entry != nullptr && entry->implies_acceptance;
}

bool FailureLog::is_ambiguous(NodeId node_id, Lsn lsn) const {
  const Ballot ballot = get_lsn_ballot(lsn);
  // The recovery that led to `ballot` has ended any earlier reuse.
  Ballot recovery_ballot = 0;
  for (const Acceptance& acceptance : get_acceptances(node_id)) {
    if (acceptance.ballot <= ballot) {
      recovery_ballot = std::max(recovery_ballot, acceptance.ballot);
    } else if (acceptance.first_unknown_ballot != 0 && acceptance.first_unknown_ballot <= ballot) {
      return true;
    }
  }
  const auto reuse = reused_ballots_.lower_bound({node_id, recovery_ballot});
  return reuse != reused_ballots_.end() && *reuse <= std::pair(node_id, ballot);
}

Ballot FailureLog::get_reused_ballot(NodeId node_id) const {
  const auto next = reused_ballots_.upper_bound({node_id, ~Ballot{0}});
  return next != reused_ballots_.begin() && std::prev(next)->first == node_id
             ? std::prev(next)->second
             : 0;
}

bool FailureLog::requires_undo(NodeId node_id, Lsn lsn) const {
  const FailureEntry* entry = find_losing_entry(node_id, lsn);
  return entry != nullptr && !is_ambiguous(node_id, lsn) &&
         std::ranges::none_of(get_acceptances(node_id), [&](const Acceptance& acceptance) {
           return is_rule_enabled(SafetyRule::kKeptDependents) &&
                  acceptance.scope == AcceptanceScope::kDependencies &&
                  acceptance.ballot > get_lsn_ballot(lsn) && acceptance.ballot <= entry->ballot;
         });
}

std::span<const FailureLog::Acceptance> FailureLog::get_acceptances(NodeId node_id) const {
  if (node_id >= acceptances_.size()) return {};
  return acceptances_[node_id];
}

Ballot FailureLog::get_accepted_ballot(NodeId node_id, AcceptanceScope scope) const {
  Ballot ballot = 0;
  for (const Acceptance& acceptance : get_acceptances(node_id)) {
    if (acceptance.scope >= scope) ballot = std::max(ballot, acceptance.ballot);
  }
  return ballot;
}

const FailureEntry* FailureLog::find_losing_entry(NodeId node_id, Lsn lsn) const {
  if (node_id >= entry_indexes_.size()) return nullptr;
  // A takeover from an old disk can lose records that an earlier takeover has kept.
  const std::vector<uint32_t>& indexes = entry_indexes_[node_id];
  const auto takeover = std::partition_point(indexes.begin(), indexes.end(), [&](uint32_t index) {
    return entries_[index].ballot <= get_lsn_ballot(lsn);
  });
  const auto found = std::find_if(takeover, indexes.end(),
                                  [&](uint32_t index) { return lsn > entries_[index].end_lsn; });
  return found == indexes.end() ? nullptr : &entries_[*found];
}

void FailureLog::append_entry(FailureEntry entry) {
  // A new marker, or one that version 0.2.1 stored, needs contents that no other entry has.
  if (entry.node_id == kMarkerNodeId && entry.ballot == 0 && entry.end_lsn == 0) {
    entry.end_lsn = get_epoch() + 1;
  }
  const uint64_t entry_hash = compute_entry_hash(entry);
  entry_hashes_.insert(entry_hash);
  const uint64_t digest = get_digest(get_epoch()) + entry_hash;
  chain_hash_ = compute_chain_hash(entry, chain_hash_);
  // The two hashes are equal for the first entry, which loses nothing.
  entry.implies_acceptance |= entry.digest == chain_hash_ && entry.digest != digest;
  entry.digest = digest;
  if (entry.node_id != kMarkerNodeId) {
    if (entry.node_id >= entry_indexes_.size()) entry_indexes_.resize(entry.node_id + 1);
    std::vector<uint32_t>& indexes = entry_indexes_[entry.node_id];
    const auto position = std::partition_point(indexes.begin(), indexes.end(), [&](uint32_t index) {
      const FailureEntry& other = entries_[index];
      return std::tie(other.ballot, other.end_lsn) <= std::tie(entry.ballot, entry.end_lsn);
    });
    const auto has_other_term = [&](uint32_t index) {
      return entries_[index].ballot == entry.ballot && entries_[index].term_id != entry.term_id;
    };
    if ((position != indexes.begin() && has_other_term(position[-1])) ||
        (position != indexes.end() && has_other_term(*position))) {
      reused_ballots_.emplace(entry.node_id, entry.ballot);
    }
    indexes.insert(position, get_epoch());
  } else if (entry.ballot != 0 && entry.end_lsn < kMaxNodeCount) {
    if (entry.end_lsn >= acceptances_.size()) acceptances_.resize(entry.end_lsn + 1);
    Acceptance acceptance{.ballot = entry.ballot, .first_unknown_ballot = entry.term_id};
    if (const auto* label = std::ranges::find(kAcceptanceLabels, entry.primary_address);
        label != kAcceptanceLabels.end()) {
      acceptance.scope = static_cast<AcceptanceScope>(label - kAcceptanceLabels.begin());
    }
    acceptances_[entry.end_lsn].push_back(acceptance);
  }
  entries_.push_back(std::move(entry));
}

StatusOr<std::vector<FailureEntry>> FailureLog::find_missing_entries(
    FailureEpoch start_epoch, std::span<const FailureEntry> entries) const {
  if (start_epoch > get_epoch()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "failure log has a gap: start_epoch={} local_epoch={}", start_epoch,
                      get_epoch());
  }
  std::vector<FailureEntry> missing_entries;
  for (const FailureEntry& entry : entries) {
    if (entry.node_id >= kMaxNodeCount && entry.node_id != kMarkerNodeId) {
      return make_error(StatusCode::kCorruption,
                        "failure entry out of range: node_id={} max_node_count={}", entry.node_id,
                        kMaxNodeCount);
    }
    if (entry.ballot > kMaxBallot && entry.node_id != kMarkerNodeId) {
      return make_error(StatusCode::kInvalidArgument,
                        "failure entry out of range: ballot={} max_ballot={}", entry.ballot,
                        kMaxBallot);
    }
    if (!entry_hashes_.contains(compute_entry_hash(entry))) missing_entries.push_back(entry);
  }
  if (!is_rule_enabled(SafetyRule::kFailureLogMerge) && !missing_entries.empty() &&
      start_epoch + entries.size() != get_epoch() + missing_entries.size()) {
    return Status(StatusCode::kCorruption, "failure logs diverge");
  }
  return missing_entries;
}

Status FailureLog::merge_entries(FailureEpoch start_epoch, std::span<const FailureEntry> entries) {
  const auto missing_entries = find_missing_entries(start_epoch, entries);
  if (!missing_entries.ok()) return missing_entries.status();
  for (const FailureEntry& entry : *missing_entries) append_entry(entry);
  return {};
}

}  // namespace minitx
