// What the parts of a Participant share.
#pragma once

#include "config/cluster_config.h"
#include "node/node_state.h"
#include "node/participant_statistics.h"
#include "node/replicated_log.h"

namespace minitx {

struct PrimaryContext {
  const DurabilityTable& get_durability() const { return state.get_durability(); }
  Lsn get_persisted_lsn() const { return get_durability().get_persisted_lsn(node_id); }
  // Returns the local point `lsn` with the age of the oldest unpersisted record (S11).
  Point make_local_point(Lsn lsn) const {
    return {node_id, lsn, log.get_oldest_unpersisted_time()};
  }

  template <typename Record>
  Lsn append_record(const Record& record, Urgency urgency) {
    return log.append_record(get_encoded_size(Record::kType, record), urgency,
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
};

}  // namespace minitx
