#include "salvage/merged_evidence.h"

#include "base/errors.h"
#include "control/former_addresses.h"
#include "control/quorum.h"
#include "manager/membership_changes.h"
#include "protocol/data_loss.h"

namespace minitx {
namespace {

Status index_sources(ClusterId cluster_id, std::span<const SourceSummary> summaries,
                     MergedEvidence& merged) {
  for (const SourceSummary& summary : summaries) {
    if (summary.cluster_id != cluster_id) {
      return make_error(StatusCode::kInvalidArgument,
                        "a summary is of another cluster: address={} cluster_id={:016x} "
                        "expected_cluster_id={:016x}",
                        summary.address, summary.cluster_id, cluster_id);
    }
    if (!merged.sources_by_address.emplace(summary.address, &summary).second) {
      return make_error(StatusCode::kInvalidArgument, "two summaries have address={}",
                        summary.address);
    }
  }
  return {};
}

bool has_records_beyond(size_t node_count, const MergedEvidence& merged) {
  return std::ranges::any_of(merged.sources_by_address, [&](const auto& item) {
    return item.second->node_id >= node_count && item.second->copy.get_last_lsn() != 0;
  });
}

// The stored memberships override cluster.toml, which may be older than the cluster.
Status merge_nodes(const ClusterConfig& config, MergedEvidence& merged) {
  Membership membership;
  std::set<uint64_t> merged_digests;
  for (const auto& [address, source] : merged.sources_by_address) {
    for (const Membership& stored : source->evidence.memberships) {
      if (stored.version == 0) continue;
      if (!merged_digests.insert(compute_membership_digest(stored)).second) continue;
      MINITX_ASSIGN_OR_RETURN(membership, merge_memberships(membership, stored));
    }
  }
  for (const NodeConfig& node : membership.nodes) merged.nodes.push_back({node});
  size_t node_count = count_uncanceled_nodes(config.nodes, membership);
  // cluster.toml also lists the planned nodes, which have no data.
  if (!membership.planned_nodes.empty() && !has_records_beyond(membership.nodes.size(), merged)) {
    node_count = membership.nodes.size();
  }
  for (size_t index = merged.nodes.size(); index < node_count; ++index) {
    merged.nodes.push_back({config.nodes[index]});
  }
  merged.manager_addresses =
      membership.managers.empty() ? list_manager_addresses(config.managers) : membership.managers;
  return {};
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

bool is_persisted_lsn_final(NodeId node_id, const MergedEvidence& merged, size_t store_count) {
  const FailureEntry* entry = merged.failure_log.find_latest_entry(node_id);
  size_t count = 0;
  for (const auto& [address, source] : merged.sources_by_address) {
    count += entry != nullptr && node_id < source->finished_ballots.size() &&
             source->finished_ballots[node_id] == entry->ballot;
  }
  return count > 0 && intersects_every_majority(count, store_count);
}

Status check_known_node(NodeId node_id, const MergedEvidence& merged) {
  if (node_id < merged.nodes.size()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the sources know node_id={}, but cluster.toml has node_count={}", node_id,
                    merged.nodes.size());
}

}  // namespace

std::optional<size_t> NodeEvidence::find_replica_index(const SourceSummary& source) const {
  const auto replica = std::ranges::find(config.replicas, source.address, &ReplicaConfig::address);
  if (replica == config.replicas.end() || source.copy.has_other_address) return std::nullopt;
  return replica - config.replicas.begin();
}

StatusOr<MergedEvidence> merge_evidence(const ClusterConfig& config,
                                        std::span<const SourceSummary> summaries) {
  MergedEvidence merged;
  MINITX_RETURN_IF_ERROR(index_sources(config.cluster_id, summaries, merged));
  MINITX_RETURN_IF_ERROR(merge_nodes(config, merged));
  for (const auto& [address, source] : merged.sources_by_address) {
    // One list can have an entry twice, and merge_entries compares only with earlier calls.
    for (const FailureEntry& entry : source->evidence.failure_entries.entries) {
      MINITX_RETURN_IF_ERROR(merged.failure_log.merge_entries(0, {&entry, 1}));
    }
    const bool is_planned =
        source->node_id >= merged.nodes.size() && source->copy.get_last_lsn() == 0;
    if (source->is_manager || is_planned) continue;
    MINITX_RETURN_IF_ERROR(check_known_node(source->node_id, merged));
    merged.nodes[source->node_id].sources.push_back(source);
  }
  for (const FailureEntry& entry : merged.failure_log.get_entries_after(0)) {
    if (entry.node_id == kMarkerNodeId) continue;
    MINITX_RETURN_IF_ERROR(check_known_node(entry.node_id, merged));
    add_persisted_lsn(entry.node_id, entry.end_lsn, merged);
    add_persisted_lsn(entry.node_id, make_lsn(entry.ballot, 0), merged);
  }
  for (const SourceSummary& summary : summaries) add_witness(summary.evidence, merged);
  const size_t store_count = config.etcd_endpoints.empty() ? merged.manager_addresses.size() : 1;
  for (NodeId node_id = 0; node_id < merged.nodes.size(); ++node_id) {
    add_majority_records(node_id, merged);
    merged.nodes[node_id].is_persisted_lsn_final =
        is_persisted_lsn_final(node_id, merged, store_count);
  }
  return merged;
}

}  // namespace minitx
