// What the parts of a Participant share.
#pragma once

#include "config/cluster_config.h"
#include "node/node_state.h"
#include "node/participant_statistics.h"
#include "node/replicated_log.h"
#include "node/serving/work_budget.h"
#include "node/state/record_packer.h"
#include "protocol/persistence_proof.h"

namespace minitx {

struct PrimaryContext {
  const DurabilityTable& get_durability() const { return state.get_durability(); }
  Lsn get_persisted_lsn() const { return get_durability().get_persisted_lsn(node_id); }
  // Returns the known persisted LSN of any node, with its proof.
  ProvenWatermark prove_watermark(NodeId proven_node_id) {
    return prover.prove_watermark(proven_node_id,
                                  get_durability().get_persisted_lsn(proven_node_id),
                                  state.get_failure_log());
  }
  // Returns the local point `lsn` with the age of the oldest unpersisted record, or with one that
  // rules out an early acknowledgment (S11). `may_leave_early` is false if no message will carry
  // the point before it is persisted.
  Point make_local_point(Lsn lsn, bool may_leave_early = true) {
    return {node_id, lsn, budget.issue_origin_time(may_leave_early ? lsn : 0)};
  }

  template <typename Record>
  Lsn append_record(const Record& record, Urgency urgency) {
    const auto append_payload = [&](size_t size, absl::FunctionRef<void(char*)> fill) {
      const Lsn lsn = log.append_record(size, urgency, fill);
      budget.record_append(lsn, size);
      return lsn;
    };
    if (const size_t max_bytes = get_max_encoded_size(Record::kType, record);
        max_bytes <= RecordPacker::kMaxPayloadBytes) {
      const ByteView payload = packer.pack_record(record, max_bytes);
      return append_payload(payload.size(),
                            [&](char* output) { payload.copy(output, payload.size()); });
    }
    return append_payload(get_encoded_size(Record::kType, record),
                          [&](char* output) { encode_to(output, Record::kType, record); });
  }
  // Appends `record` and applies it to the state's tables.
  template <typename Record>
  Lsn apply_record(Record&& record, Urgency urgency) {
    const Lsn lsn = append_record(record, urgency);
    state.update_tables(lsn, record);
    return lsn;
  }

  const NodeId node_id;
  const Settings settings;
  NodeState& state;
  ReplicatedLog& log;
  Scheduler& scheduler;
  ParticipantStatistics statistics;
  PersistenceProver prover;
  RecordPacker packer{};
  size_t backlog_bytes = 0;  // The memory of every PrepareBacklog.
  // Set by Participant::drain_log. No later record is a point.
  std::optional<Lsn> drained_lsn{};
  WorkBudget budget{log, state.get_speculative_commits(), scheduler,
                    settings.max_requests_per_pass};
};

}  // namespace minitx
