#include "manager/evidence_reporter.h"

#include "manager/cluster_state.h"
#include "manager/exclusion_rule.h"
#include "manager/membership_changes.h"
#include "protocol/data_loss.h"

namespace minitx {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kReplyTimeout = 5s;

FailureEntries collect_entries(const FailureEntries& earlier, const FailureLog& old_log,
                               const FailureLog& new_log) {
  FailureLog displaced;
  for (const std::span<const FailureEntry> entries :
       {std::span(earlier.entries), old_log.get_entries_after(0)}) {
    const StatusOr<std::vector<FailureEntry>> missing = new_log.find_missing_entries(0, entries);
    if (!missing.ok()) continue;
    for (const FailureEntry& entry : *missing) {
      // A backup's marker has no ballot, and is no evidence.
      if (entry.ballot != 0 || parse_inclusion_marker(entry)) displaced.append_entry(entry);
    }
  }
  return copy_entries_after(displaced, 0);
}

void collect_watermarks(NodeId node_id, std::span<const Lsn> old_lsns,
                        std::span<const Lsn> new_lsns, std::vector<ReplicaWatermark>& displaced) {
  for (uint32_t index = 0; index < old_lsns.size(); ++index) {
    if (old_lsns[index] > (index < new_lsns.size() ? new_lsns[index] : 0)) {
      displaced.push_back({node_id, index, old_lsns[index]});
    }
  }
}

// A change that no tool has seen confirmed must not take effect later, when it may be unsafe.
bool has_displaced_membership(const ClusterState& old_state, const ClusterState& new_state) {
  const uint64_t version = old_state.acknowledged_membership_version;
  if (version > new_state.membership.version) return true;
  if (version == 0 || version != old_state.membership.version) return false;
  const StatusOr<Membership> merged = merge_memberships(new_state.membership, old_state.membership);
  return merged.ok() && merged->version != new_state.membership.version;
}

}  // namespace

EvidenceReporter::EvidenceReporter(ClusterId cluster_id, Scheduler& scheduler, Network& network,
                                   StateCopy& copy, LeaderFunction find_leader)
    : cluster_id_(cluster_id),
      network_(network),
      copy_(copy),
      find_leader_(std::move(find_leader)),
      channel_([this](ByteView message) { return handle_reply(message); },
               [this] { finish_report(); }),
      timer_(scheduler) {}

void EvidenceReporter::preserve_evidence(const StateValues& snapshot) {
  const StatusOr<ClusterState> old_state = decode_state(cluster_id_, copy_.get_values());
  const StatusOr<ClusterState> new_state = decode_state(cluster_id_, snapshot);
  if (!old_state.ok() || !new_state.ok()) return;
  StoreEvidence evidence = copy_.get_evidence();
  evidence.failure_entries =
      collect_entries(evidence.failure_entries, old_state->failure_log, new_state->failure_log);
  for (NodeId node_id = 0; node_id < old_state->ballots.size(); ++node_id) {
    const Lsn lsn = old_state->ballots[node_id].persisted_lsn;
    const BallotRecord new_record =
        node_id < new_state->ballots.size() ? new_state->ballots[node_id] : BallotRecord{};
    const Lsn new_lsn = new_record.persisted_lsn;
    collect_watermarks(node_id, old_state->ballots[node_id].copies.watermark_lsns,
                       new_record.copies.watermark_lsns, evidence.watermarks);
    for (const PersistedPosition& position :
         old_state->ballots[node_id].copies.persisted_positions) {
      if (std::ranges::count(new_record.copies.persisted_positions, position) == 0) {
        evidence.positions.push_back({node_id, position});
      }
    }
    if (lsn > new_lsn || (lsn < new_lsn && is_data_loss(new_state->failure_log, node_id, lsn))) {
      evidence.known_lsns.push_back({node_id, lsn});
    }
  }
  if (has_displaced_membership(*old_state, *new_state)) {
    evidence.memberships.push_back(old_state->membership);
  }
  copy_.set_evidence(std::move(evidence));
  schedule_report();
}

void EvidenceReporter::schedule_report() {
  if (timer_.is_pending() || encode(copy_.get_evidence()) == encode(StoreEvidence{})) return;
  timer_.start_after(kRetryDelay, [this] { send_report(); });
}

void EvidenceReporter::send_final_report(ReplyCallback on_reply) {
  if (!std::exchange(on_reply_, std::move(on_reply))) send_report();
}

void EvidenceReporter::send_report() {
  const std::string* address = find_leader_();
  if (address == nullptr) return finish_report();
  sent_evidence_ = encode(copy_.get_evidence());
  channel_.connect(network_, *address);
  channel_.send(Hello{.cluster_id = cluster_id_, .purpose = ConnectionPurpose::kAdministration});
  channel_.send(copy_.get_evidence());
  timer_.start_after(kReplyTimeout, [this] { finish_report(); });
}

bool EvidenceReporter::handle_reply(ByteView message) {
  const std::optional<ClusterStatus> status = decode_message<ClusterStatus>(message);
  if (!status) return false;
  if (sent_evidence_ == encode(copy_.get_evidence())) copy_.set_evidence({});
  if (on_reply_) on_reply_(*status);
  return false;
}

void EvidenceReporter::finish_report() {
  channel_.close();
  timer_.cancel();
  schedule_report();
  on_reply_ = nullptr;
}

}  // namespace minitx
