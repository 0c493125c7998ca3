#include "manager/cluster_state.h"

#include <algorithm>
#include <span>

#include "base/errors.h"

namespace minitx {
namespace {

constexpr uint32_t kFormatVersion = 3;
// Versions 1 and 2 lack only values that are optional.
constexpr uint32_t kMinFormatVersion = 1;
constexpr char kHeaderKey[] = "header";
constexpr char kBallotsKey[] = "ballots";
constexpr char kCopiesKey[] = "copies";
constexpr char kExclusionsKey[] = "exclusions";
constexpr char kGenerationsKey[] = "generations";
constexpr char kServedKey[] = "served";
constexpr char kDroppedKey[] = "dropped";
constexpr char kProofKeysKey[] = "proof_keys";
constexpr char kRevertedKey[] = "reverted";
constexpr char kReplacementsKey[] = "replacements";
constexpr char kServersKey[] = "servers";
constexpr char kAcknowledgedKey[] = "acknowledged";

struct Header {
  uint32_t format_version = kFormatVersion;
  ClusterId cluster_id = 0;
  uint64_t membership_version = 0;
  uint32_t node_count = 0;
  FailureEpoch failure_epoch = 0;
  MINITX_FIELDS(format_version, cluster_id, membership_version, node_count, failure_epoch)
};

struct ServerRecord {
  std::vector<std::string> managers;
  bool has_pending_managers = false;
  std::vector<NodeConfig> planned_nodes;
  MINITX_FIELDS(managers, has_pending_managers, planned_nodes)
};

Bytes encode_server_record(const Membership& membership) {
  return encode(
      ServerRecord{membership.managers, membership.has_pending_managers, membership.planned_nodes});
}

// A sequence that is stored as several values.
struct ChunkedSequence {
  const char* name;
  size_t chunk_element_count;

  std::string get_key(size_t element_index) const {
    return fmt::format("{}/{:08}", name, element_index / chunk_element_count);
  }
};
constexpr ChunkedSequence kNodes{"nodes", 64};
constexpr ChunkedSequence kFailures{"failures", 256};

using ValueList = std::vector<std::pair<std::string, Bytes>>;

// Appends the chunks that hold the elements from `start_index` on.
template <typename T>
void encode_chunks(const ChunkedSequence& sequence, std::span<const T> elements, size_t start_index,
                   ValueList& values) {
  if (start_index == elements.size()) return;
  const size_t step = sequence.chunk_element_count;
  for (size_t index = start_index / step * step; index < elements.size(); index += step) {
    values.emplace_back(sequence.get_key(index),
                        encode(elements.subspan(index, std::min(step, elements.size() - index))));
  }
}

template <typename T>
Status decode_value(const StateValues& values, const std::string& key, T& value) {
  const auto found = values.find(key);
  if (found != values.end() && decode_into(found->second, value)) return {};
  return make_error(StatusCode::kCorruption, "manager state is missing or malformed: key={}", key);
}

template <typename T>
Status decode_chunks(const ChunkedSequence& sequence, const StateValues& values,
                     size_t element_count, std::vector<T>& elements) {
  while (elements.size() < element_count) {
    const std::string key = sequence.get_key(elements.size());
    std::vector<T> chunk;
    MINITX_RETURN_IF_ERROR(decode_value(values, key, chunk));
    const size_t count = std::min(sequence.chunk_element_count, element_count - elements.size());
    if (chunk.size() < count) {
      return make_error(StatusCode::kCorruption,
                        "manager state is incomplete: key={} element_count={} expected_count={}",
                        key, chunk.size(), count);
    }
    elements.insert(elements.end(), chunk.begin(), chunk.begin() + count);
  }
  return {};
}

// The codec has no std::vector<bool>.
template <typename T>
using Column = std::vector<std::conditional_t<std::is_same_v<T, bool>, uint8_t, T>>;

// Encodes one member of every BallotRecord, without the default values at the end.
template <typename T>
Bytes encode_column(const ClusterState& state, T BallotRecord::*member) {
  Column<T> column;
  column.reserve(state.ballots.size());
  for (const BallotRecord& record : state.ballots) column.push_back(record.*member);
  while (!column.empty() && column.back() == T{}) column.pop_back();
  return encode(column);
}

template <typename T>
Status decode_column(const StateValues& values, const std::string& key, T BallotRecord::*member,
                     ClusterState& state) {
  if (!values.contains(key)) return {};
  Column<T> column;
  MINITX_RETURN_IF_ERROR(decode_value(values, key, column));
  for (size_t index = 0; index < std::min(column.size(), state.ballots.size()); ++index) {
    state.ballots[index].*member = std::move(column[index]);
  }
  return {};
}

// Versions up to 0.2.1 stored a hash chain in place of the digests.
Status load_failure_log(std::span<const FailureEntry> entries, FailureLog& failure_log) {
  for (const FailureEntry& entry : entries) {
    MINITX_RETURN_IF_ERROR(failure_log.merge_entries(0, {&entry, 1}));
    const FailureEpoch epoch = failure_log.get_epoch();
    if (entry.digest == failure_log.get_digest(epoch) ||
        entry.digest == failure_log.get_chain_hash()) {
      continue;
    }
    return make_error(StatusCode::kCorruption,
                      "manager state has a damaged failure entry: failure_epoch={}", epoch);
  }
  return {};
}

}  // namespace

StateChange compute_change(const ClusterState& old_state, const ClusterState& new_state) {
  StateChange change{.acknowledged_membership_version = new_state.acknowledged_membership_version,
                     .proof_keys = new_state.proof_keys,
                     .reverted_hosts = new_state.reverted_hosts};
  if (old_state.membership.version != new_state.membership.version) {
    change.membership = new_state.membership;
  }
  if (old_state.ballots != new_state.ballots) change.ballots = new_state.ballots;
  change.failure_entries =
      copy_entries_after(new_state.failure_log, old_state.failure_log.get_epoch());
  return change;
}

void apply_change(const StateChange& change, ClusterState& state) {
  if (change.membership) state.membership = *change.membership;
  if (change.ballots) state.ballots = *change.ballots;
  state.acknowledged_membership_version = change.acknowledged_membership_version;
  state.proof_keys = change.proof_keys;
  state.reverted_hosts = change.reverted_hosts;
  for (const FailureEntry& entry : change.failure_entries.entries) {
    state.failure_log.append_entry(entry);
  }
}

std::vector<StateValues> encode_change(ClusterId cluster_id, const ClusterState& old_state,
                                       const ClusterState& new_state) {
  ValueList values;
  encode_chunks(kFailures, new_state.failure_log.get_entries_after(0),
                old_state.failure_log.get_epoch(), values);
  if (old_state.membership.version != new_state.membership.version) {
    ValueList old_chunks;
    ValueList new_chunks;
    encode_chunks(kNodes, std::span(old_state.membership.nodes), 0, old_chunks);
    encode_chunks(kNodes, std::span(new_state.membership.nodes), 0, new_chunks);
    std::set_difference(new_chunks.begin(), new_chunks.end(), old_chunks.begin(), old_chunks.end(),
                        std::back_inserter(values));
    if (encode(old_state.membership.replacements) != encode(new_state.membership.replacements)) {
      values.emplace_back(kReplacementsKey, encode(new_state.membership.replacements));
    }
  }
  if (old_state.ballots != new_state.ballots) {
    values.emplace_back(kBallotsKey, encode(new_state.ballots));
  }
  const auto append_column = [&](const char* key, auto member) {
    Bytes column = encode_column(new_state, member);
    if (column != encode_column(old_state, member)) values.emplace_back(key, std::move(column));
  };
  // The columns follow the ballots, because finished_ballot must not precede persisted_lsn.
  append_column(kCopiesKey, &BallotRecord::copies);
  append_column(kContinuityKey, &BallotRecord::own_ballot);
  append_column(kExclusionsKey, &BallotRecord::exclusion);
  append_column(kUnrevertedKey, &BallotRecord::is_exclusion_unreverted);
  append_column(kGenerationsKey, &BallotRecord::generations);
  append_column(kServedKey, &BallotRecord::served_generations);
  append_column(kDroppedKey, &BallotRecord::dropped_replacements);
  if (old_state.acknowledged_membership_version != new_state.acknowledged_membership_version) {
    values.emplace_back(kAcknowledgedKey, encode(new_state.acknowledged_membership_version));
  }
  if (old_state.proof_keys != new_state.proof_keys) {
    values.emplace_back(kProofKeysKey, encode(new_state.proof_keys));
  }
  if (old_state.reverted_hosts != new_state.reverted_hosts) {
    values.emplace_back(kRevertedKey, encode(new_state.reverted_hosts));
  }
  // This value directly precedes the header, because the ids of planned nodes follow node_count.
  if (Bytes record = encode_server_record(new_state.membership);
      record != encode_server_record(old_state.membership)) {
    values.emplace_back(kServersKey, std::move(record));
  }
  if (!values.empty() || old_state.membership.version != new_state.membership.version) {
    values.emplace_back(kHeaderKey,
                        encode(Header{kFormatVersion, cluster_id, new_state.membership.version,
                                      static_cast<uint32_t>(new_state.membership.nodes.size()),
                                      new_state.failure_log.get_epoch()}));
  }

  std::vector<StateValues> operations(1);
  size_t operation_bytes = 0;
  for (auto value = values.rbegin(); value != values.rend(); ++value) {
    const size_t value_bytes = value->first.size() + value->second.size();
    if (operations.back().size() == kMaxStateChangeKeyCount ||
        operation_bytes + value_bytes > kMaxStateChangeBytes) {
      operations.emplace_back();
      operation_bytes = 0;
    }
    operation_bytes += value_bytes;
    operations.back().insert(std::move(*value));
  }
  return operations;
}

StatusOr<ClusterState> decode_state(ClusterId cluster_id, const StateValues& values) {
  ClusterState state;
  if (!values.contains(kHeaderKey)) return state;
  Header header;
  MINITX_RETURN_IF_ERROR(decode_value(values, kHeaderKey, header));
  if (header.format_version < kMinFormatVersion || header.format_version > kFormatVersion ||
      header.cluster_id != cluster_id) {
    return make_error(StatusCode::kFailedPrecondition,
                      "manager state has another format or cluster: format_version={} "
                      "supported_version={} cluster_id={:016x} expected_cluster_id={:016x}",
                      header.format_version, kFormatVersion, header.cluster_id, cluster_id);
  }
  state.membership.version = header.membership_version;
  MINITX_RETURN_IF_ERROR(decode_chunks(kNodes, values, header.node_count, state.membership.nodes));
  if (values.contains(kAcknowledgedKey)) {
    MINITX_RETURN_IF_ERROR(
        decode_value(values, kAcknowledgedKey, state.acknowledged_membership_version));
  }
  if (values.contains(kProofKeysKey)) {
    MINITX_RETURN_IF_ERROR(decode_value(values, kProofKeysKey, state.proof_keys));
  }
  if (values.contains(kRevertedKey)) {
    MINITX_RETURN_IF_ERROR(decode_value(values, kRevertedKey, state.reverted_hosts));
  }
  if (values.contains(kReplacementsKey)) {
    MINITX_RETURN_IF_ERROR(decode_value(values, kReplacementsKey, state.membership.replacements));
  }
  if (values.contains(kServersKey)) {
    ServerRecord record;
    MINITX_RETURN_IF_ERROR(decode_value(values, kServersKey, record));
    state.membership.managers = std::move(record.managers);
    state.membership.has_pending_managers = record.has_pending_managers;
    state.membership.planned_nodes = std::move(record.planned_nodes);
  }
  MINITX_RETURN_IF_ERROR(decode_value(values, kBallotsKey, state.ballots));
  state.ballots.resize(header.node_count);
  MINITX_RETURN_IF_ERROR(decode_column(values, kCopiesKey, &BallotRecord::copies, state));
  MINITX_RETURN_IF_ERROR(decode_column(values, kContinuityKey, &BallotRecord::own_ballot, state));
  MINITX_RETURN_IF_ERROR(decode_column(values, kExclusionsKey, &BallotRecord::exclusion, state));
  MINITX_RETURN_IF_ERROR(
      decode_column(values, kUnrevertedKey, &BallotRecord::is_exclusion_unreverted, state));
  MINITX_RETURN_IF_ERROR(decode_column(values, kGenerationsKey, &BallotRecord::generations, state));
  MINITX_RETURN_IF_ERROR(
      decode_column(values, kDroppedKey, &BallotRecord::dropped_replacements, state));
  MINITX_RETURN_IF_ERROR(
      decode_column(values, kServedKey, &BallotRecord::served_generations, state));
  std::vector<FailureEntry> entries;
  MINITX_RETURN_IF_ERROR(decode_chunks(kFailures, values, header.failure_epoch, entries));
  MINITX_RETURN_IF_ERROR(load_failure_log(entries, state.failure_log));
  return state;
}

}  // namespace minitx
