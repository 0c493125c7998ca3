#include "salvage/merged_evidence.h"

#include <absl/strings/str_join.h>

#include "base/errors.h"
#include "config/address.h"
#include "control/former_addresses.h"
#include "control/quorum.h"
#include "manager/membership_changes.h"
#include "protocol/data_loss.h"
#include "protocol/restore_marker.h"

namespace minitx {
namespace {

using SourceMap = std::map<std::string, const SourceSummary*>;

StatusOr<SourceMap> index_sources(ClusterId cluster_id, std::span<const SourceSummary> summaries) {
  SourceMap sources;
  for (const SourceSummary& summary : summaries) {
    if (summary.cluster_id != cluster_id) {
      return make_error(StatusCode::kInvalidArgument,
                        "a summary is of another cluster: address={} cluster_id={:016x} "
                        "expected_cluster_id={:016x}",
                        summary.address, summary.cluster_id, cluster_id);
    }
    if (!sources.emplace(summary.address, &summary).second) {
      return make_error(StatusCode::kInvalidArgument, "two summaries have address={}",
                        summary.address);
    }
  }
  return sources;
}

// Returns 0 if the source names no backup, or if only its restore markers do and they disagree.
uint64_t find_backup_id(const SourceSummary& source) {
  if (source.backup_id != 0) return source.backup_id;
  const std::vector<uint64_t> backup_ids =
      list_backup_ids(source.cluster_id, source.evidence.failure_entries.entries);
  return std::set(backup_ids.begin(), backup_ids.end()).size() == 1 ? backup_ids.front() : 0;
}

// Returns 0 if no source names a backup.
StatusOr<uint64_t> find_common_backup_id(const SourceMap& sources) {
  std::map<uint64_t, std::vector<std::string>> addresses_by_id;
  for (const auto& [address, source] : sources) {
    if (const uint64_t backup_id = find_backup_id(*source)) {
      addresses_by_id[backup_id].push_back(address);
    }
  }
  if (addresses_by_id.empty()) return 0;
  if (addresses_by_id.size() == 1) return addresses_by_id.begin()->first;
  std::string groups;
  for (const auto& [backup_id, addresses] : addresses_by_id) {
    groups +=
        fmt::format("\n  backup_id={:016x} addresses={}", backup_id, absl::StrJoin(addresses, ","));
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the sources were restored from different backups; pass --without with the "
                    "addresses of all backups but one{}",
                    groups);
}

bool has_records_beyond(size_t node_count, const SourceMap& sources) {
  return std::ranges::any_of(sources, [&](const auto& item) {
    return item.second->node_id >= node_count && item.second->copy.get_last_lsn() != 0;
  });
}

StatusOr<Membership> merge_stored_memberships(const SourceMap& sources) {
  Membership membership;
  std::set<uint64_t> merged_digests;
  for (const auto& [address, source] : sources) {
    for (const Membership& stored : source->evidence.memberships) {
      if (stored.version == 0) continue;
      if (!merged_digests.insert(compute_membership_digest(stored)).second) continue;
      MINITX_ASSIGN_OR_RETURN(membership, merge_memberships(membership, stored));
    }
  }
  return membership;
}

// The stored memberships override cluster.toml, which may be older than the cluster.
void merge_nodes(const ClusterConfig& config, const Membership& membership,
                 bool omits_planned_nodes, MergedEvidence& merged) {
  for (const NodeConfig& node : membership.nodes) merged.nodes.push_back({node});
  if (!omits_planned_nodes) {
    const size_t node_count = count_uncanceled_nodes(config.nodes, membership);
    for (size_t index = merged.nodes.size(); index < node_count; ++index) {
      merged.nodes.push_back({config.nodes[index]});
    }
    for (size_t index = merged.nodes.size() - membership.nodes.size();
         index < membership.planned_nodes.size(); ++index) {
      merged.nodes.push_back({membership.planned_nodes[index]});
    }
  }
  merged.manager_addresses =
      membership.managers.empty() ? list_manager_addresses(config.managers) : membership.managers;
}

// If only replaced replicas survive, all stored memberships are older than cluster.toml.
void add_unknown_addresses(const ClusterConfig& config, const Membership& membership,
                           const SourceMap& sources,
                           const std::set<std::string>& destroyed_addresses,
                           MergedEvidence& merged) {
  std::vector<ClusterProcess> processes = list_processes(config);
  for (const auto& [address, source] : sources) {
    processes.push_back(
        {.node_id = source->is_manager ? std::nullopt : std::optional(source->node_id),
         .address = address});
  }
  // An address that only --without names may belong to any node.
  for (const std::string& address : destroyed_addresses) {
    if (!split_address(address).ok() ||
        std::ranges::count(processes, address, &ClusterProcess::address) != 0) {
      continue;
    }
    for (NodeId node_id = 0; node_id < membership.nodes.size(); ++node_id) {
      processes.push_back({.node_id = node_id, .address = address});
    }
  }
  for (const ClusterProcess& process : processes) {
    if (process.is_manager() || *process.node_id >= membership.nodes.size()) continue;
    if (check_unused_address(process.address, membership).ok()) {
      merged.nodes[*process.node_id].unknown_addresses.insert(process.address);
    }
  }
}

// A primary has synced the start of its ballot before the managers append the entry. A copy without
// that record is reverted, or its summary is outdated.
void add_primary_watermark(const FailureEntry& entry, NodeEvidence& node) {
  const std::vector<ReplicaConfig>& replicas = node.config.replicas;
  const auto replica = std::ranges::find(replicas, entry.primary_address, &ReplicaConfig::address);
  if (replica == replicas.end()) return;
  Lsn& lsn = node.watermark_lsns[replica - replicas.begin()];
  lsn = std::max(lsn, make_lsn(entry.ballot, 0));
}

void add_persisted_lsn(NodeId node_id, Lsn lsn, MergedEvidence& merged) {
  if (lsn == 0 || node_id >= merged.nodes.size()) return;
  if (is_loss_accepted(merged.failure_log, node_id, lsn)) return;
  merged.nodes[node_id].persisted_lsns.insert(lsn);
}

void add_witness(const StoreEvidence& evidence, MergedEvidence& merged) {
  for (const KnownLsn& known : evidence.known_lsns) {
    add_persisted_lsn(known.node_id, known.persisted_lsn, merged);
    // Only a client may have called this vote persisted, so a failure entry overrides it.
    if (!merged.failure_log.is_lost(known.node_id, known.durable_vote_lsn)) {
      add_persisted_lsn(known.node_id, known.durable_vote_lsn, merged);
    }
  }
  for (const auto& [node_id, position] : evidence.positions) {
    if (node_id < merged.nodes.size())
      merged.nodes[node_id].persisted_positions.push_back(position);
  }
  for (const ReplicaWatermark& watermark : evidence.watermarks) {
    if (watermark.node_id >= merged.nodes.size() || watermark.replica_index >= kMaxReplicaCount) {
      continue;
    }
    Lsn& lsn = merged.nodes[watermark.node_id].watermark_lsns[watermark.replica_index];
    lsn = std::max(lsn, watermark.lsn);
  }
}

void add_generations(const SourceSummary& source, MergedEvidence& merged) {
  for (const KnownGeneration& known : source.known_generations) {
    if (known.node_id >= merged.nodes.size() || known.replica_index >= kMaxReplicaCount) continue;
    uint64_t& directory = merged.nodes[known.node_id].directory_generations[known.replica_index];
    directory = std::max(directory, known.directory);
  }
}

// Every election meets one member of a majority, so only the failure entry of an old disk can have
// lost a record that a majority holds.
void add_majority_records(NodeId node_id, MergedEvidence& merged) {
  const NodeEvidence& node = merged.nodes[node_id];
  std::map<Ballot, std::vector<Lsn>> ends_by_ballot;
  for (const SourceSummary* source : node.sources) {
    if (!node.find_replica_index(*source)) continue;
    for (const Lsn lsn : source->copy.ballot_ends)
      ends_by_ballot[get_lsn_ballot(lsn)].push_back(lsn);
  }
  const size_t majority_count = get_majority_count(node.config.replicas.size());
  for (auto& [ballot, end_lsns] : ends_by_ballot) {
    if (end_lsns.size() < majority_count) continue;
    std::ranges::sort(end_lsns, std::greater());
    const Lsn lsn = end_lsns[majority_count - 1];
    if (is_data_loss(merged.failure_log, node_id, lsn)) add_persisted_lsn(node_id, lsn, merged);
  }
}

// The move of a manager without etcd needs only a majority of each node, which stores the new list.
bool is_manager_list_current(const MergedEvidence& merged, const Membership& membership,
                             const SourceMap& witnesses) {
  // A reverted disk may have lost the move, also from the copy of an idle node, whose log passes.
  std::vector<std::string> reverted_hosts;
  for (const auto& [address, source] : witnesses) {
    std::ranges::copy(source->reverted_hosts, std::back_inserter(reverted_hosts));
  }
  for (const NodeEvidence& node : merged.nodes) {
    for (const SourceSummary* source : node.sources) {
      const std::optional<size_t> index = node.find_replica_index(*source);
      const Lsn last_lsn = source->copy.get_last_lsn();
      if (index && last_lsn != 0 &&
          (last_lsn < node.watermark_lsns[*index] || node.is_superseded(*source))) {
        reverted_hosts.push_back(get_replica_host(source->address));
      }
    }
  }
  for (NodeId node_id = 0; node_id < merged.nodes.size(); ++node_id) {
    const NodeEvidence& node = merged.nodes[node_id];
    const size_t count = std::ranges::count_if(node.sources, [&](const SourceSummary* source) {
      return node.find_replica_index(*source) && source->copy.get_last_lsn() != 0;
    });
    if (node.unknown_addresses.empty() &&
        intersects_every_majority(count, node.config.replicas.size()) &&
        !has_used_hosts(node_id, node.config, membership, reverted_hosts)) {
      return true;
    }
  }
  return false;
}

bool is_persisted_lsn_final(NodeId node_id, const MergedEvidence& merged, bool uses_etcd) {
  const size_t store_count = uses_etcd ? 1 : merged.manager_addresses.size();
  const FailureEntry* entry = merged.failure_log.find_latest_entry(node_id);
  size_t count = 0;
  for (const auto& [address, source] : merged.sources_by_address) {
    if (!uses_etcd && std::ranges::count(merged.manager_addresses, address) == 0) continue;
    count += entry != nullptr && node_id < source->finished_ballots.size() &&
             source->finished_ballots[node_id] == entry->ballot;
  }
  return count > 0 && intersects_every_majority(count, store_count);
}

// The other replicas sync a replacement, and the managers store it. The old replica may not know
// it.
bool is_membership_current(const NodeEvidence& node, const MergedEvidence& merged, bool uses_etcd) {
  const size_t replica_count = std::ranges::count_if(node.sources, [&](const auto* source) {
    return node.find_replica_index(*source) && source->copy.fingerprint != 0 &&
           !node.is_superseded(*source);
  });
  const size_t store_count =
      std::ranges::count_if(merged.sources_by_address, [&](const auto& item) {
        return !item.second->finished_ballots.empty() &&
               (uses_etcd || std::ranges::count(merged.manager_addresses, item.first) != 0);
      });
  return replica_count >= get_majority_count(node.config.replicas.size()) ||
         (store_count > 0 &&
          intersects_every_majority(store_count, uses_etcd ? 1 : merged.manager_addresses.size()));
}

Status check_known_node(NodeId node_id, const MergedEvidence& merged) {
  if (node_id < merged.nodes.size()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the sources know node_id={}, but cluster.toml has node_count={}", node_id,
                    merged.nodes.size());
}

StatusOr<MergedEvidence> merge_summaries(const ClusterConfig& config,
                                         std::span<const SourceSummary> summaries,
                                         const std::set<std::string>& destroyed_addresses,
                                         bool may_omit_planned_nodes) {
  MINITX_ASSIGN_OR_RETURN(SourceMap witnesses, index_sources(config.cluster_id, summaries));
  MergedEvidence merged{witnesses};
  for (const std::string& address : destroyed_addresses) merged.sources_by_address.erase(address);
  MINITX_ASSIGN_OR_RETURN(const uint64_t backup_id,
                          find_common_backup_id(merged.sources_by_address));
  std::erase_if(witnesses, [&](const auto& item) {
    const uint64_t own_id = find_backup_id(*item.second);
    return own_id != 0 && own_id != backup_id;
  });
  MINITX_ASSIGN_OR_RETURN(const Membership membership, merge_stored_memberships(witnesses));
  // cluster.toml also lists the planned nodes, which have no data.
  const bool omits_planned_nodes = may_omit_planned_nodes && !membership.planned_nodes.empty() &&
                                   !has_records_beyond(membership.nodes.size(), witnesses);
  merge_nodes(config, membership, omits_planned_nodes, merged);
  add_unknown_addresses(config, membership, witnesses, destroyed_addresses, merged);
  for (const auto& [address, source] : witnesses) {
    // One list can have an entry twice, and merge_entries compares only with earlier calls.
    for (const FailureEntry& entry : source->evidence.failure_entries.entries) {
      MINITX_RETURN_IF_ERROR(merged.failure_log.merge_entries(0, {&entry, 1}));
    }
    const bool is_planned =
        source->node_id >= merged.nodes.size() && source->copy.get_last_lsn() == 0;
    if (source->is_manager || is_planned) continue;
    MINITX_RETURN_IF_ERROR(check_known_node(source->node_id, merged));
    if (destroyed_addresses.contains(address)) continue;
    merged.nodes[source->node_id].sources.push_back(source);
  }
  for (const FailureEntry& entry : merged.failure_log.get_entries_after(0)) {
    if (entry.node_id == kMarkerNodeId) continue;
    MINITX_RETURN_IF_ERROR(check_known_node(entry.node_id, merged));
    add_persisted_lsn(entry.node_id, entry.end_lsn, merged);
    add_persisted_lsn(entry.node_id, make_lsn(entry.ballot, 0), merged);
    add_primary_watermark(entry, merged.nodes[entry.node_id]);
  }
  for (const auto& [address, source] : witnesses) {
    add_witness(source->evidence, merged);
    add_generations(*source, merged);
  }
  const bool uses_etcd = !config.etcd_endpoints.empty();
  const bool are_managers_current = is_manager_list_current(merged, membership, witnesses);
  // Like a move of a manager, a join is synced by a majority of each node before the new one
  // serves.
  if (omits_planned_nodes && !are_managers_current) {
    return merge_summaries(config, summaries, destroyed_addresses,
                           /*may_omit_planned_nodes=*/false);
  }
  for (NodeId node_id = 0; node_id < merged.nodes.size(); ++node_id) {
    add_majority_records(node_id, merged);
    merged.nodes[node_id].is_persisted_lsn_final =
        (uses_etcd || are_managers_current) && is_persisted_lsn_final(node_id, merged, uses_etcd);
    merged.nodes[node_id].is_membership_current =
        is_membership_current(merged.nodes[node_id], merged, uses_etcd);
  }
  return merged;
}

}  // namespace

std::optional<size_t> NodeEvidence::find_replica_index(const SourceSummary& source) const {
  const auto replica = std::ranges::find(config.replicas, source.address, &ReplicaConfig::address);
  if (replica == config.replicas.end() || source.copy.has_other_address) return std::nullopt;
  return replica - config.replicas.begin();
}

StatusOr<MergedEvidence> merge_evidence(const ClusterConfig& config,
                                        std::span<const SourceSummary> summaries,
                                        const std::set<std::string>& destroyed_addresses) {
  return merge_summaries(config, summaries, destroyed_addresses, /*may_omit_planned_nodes=*/true);
}

}  // namespace minitx
