// The union of what all sources of a salvage have stored.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>

#include "salvage/summary.h"

namespace minitx {

struct NodeEvidence {
  NodeConfig config;
  // The summaries of the node's replicas, by address. They may include replaced replicas.
  std::vector<const SourceSummary*> sources;
  // Some source has seen each of these records as persisted, and no loss acceptance covers them.
  std::set<Lsn> persisted_lsns;
  // See CopyRecord.
  std::vector<PersistedPosition> persisted_positions;
  std::array<Lsn, kMaxReplicaCount> watermark_lsns{};
  // By replica index: the highest known Generation::directory.
  std::array<uint64_t, kMaxReplicaCount> directory_generations{};
  // Half of the managers have stored the last persisted LSN of the node's latest primary, and no
  // other manager can have replaced them.
  bool is_persisted_lsn_final = false;
  // No stored membership has these addresses, so they may have replaced the replicas in `config`.
  std::set<std::string> unknown_addresses;
  // The sources would know of a decided replacement of a replica in `config`.
  bool is_membership_current = false;

  // Returns std::nullopt if `source` is no member, and so counts toward no quorum.
  std::optional<size_t> find_replica_index(const SourceSummary& source) const;
  // Returns whether another directory has had the address of `source` since. Its votes are unknown.
  bool is_superseded(const SourceSummary& source) const {
    const std::optional<size_t> index = find_replica_index(source);
    return index && source.directory_generation < directory_generations[*index];
  }
  // Returns whether a source has seen the record at `lsn` as persisted.
  bool is_persisted(Lsn lsn) const {
    const auto found = persisted_lsns.lower_bound(lsn);
    return found != persisted_lsns.end() && get_lsn_ballot(*found) == get_lsn_ballot(lsn);
  }
};

struct MergedEvidence {
  // Excludes the summaries of destroyed disks.
  std::map<std::string, const SourceSummary*> sources_by_address;
  std::vector<std::string> manager_addresses;
  FailureLog failure_log;
  std::vector<NodeEvidence> nodes;
};

// The result points into `summaries`. A summary with one of `destroyed_addresses` may be outdated,
// since no cutover checks it. It can therefore show a loss, but it is no copy and proves no log
// complete.
StatusOr<MergedEvidence> merge_evidence(const ClusterConfig& config,
                                        std::span<const SourceSummary> summaries,
                                        const std::set<std::string>& destroyed_addresses);

}  // namespace minitx
