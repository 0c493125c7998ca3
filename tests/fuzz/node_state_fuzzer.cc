// Edits the snapshot and the log records of a node, replays them, and starts a primary on the
// result. Replay must reject bad input with a Status.
#include "base/errors.h"
#include "fuzz/check_trap.h"
#include "fuzz/fuzzed_cluster.h"
#include "storage/directory_inspection.h"
#include "storage/manifest.h"
#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

struct NodeLog {
  Bytes snapshot;
  std::vector<std::pair<Lsn, Bytes>> records;
};

NodeLog create_node_log() {
  SimulatedWorld world(1);
  SimulatedDisk disk(world, "/data");
  disk.restore_snapshot(FuzzedCluster(1).create_data_files());
  SimulatedProcess process(world, "host");
  NodeLog log;
  const auto keep_snapshot = [&](ByteView snapshot) {
    log.snapshot = snapshot;
    return Status();
  };
  const auto keep_record = [&](Lsn lsn, ByteView payload) {
    if (get_lsn_index(lsn) != 0) log.records.emplace_back(lsn, payload);
    return Status();
  };
  const auto report = inspect_directory(*disk.mount(process), {keep_snapshot, keep_record});
  MINITX_CHECK(report.ok() && !log.snapshot.empty() && !log.records.empty(), "no valid log: {}",
               report.status().message());
  return log;
}

template <typename... Records>
void edit_record(const Edit& edit, Bytes& payload) {
  const auto type = static_cast<RecordType>(payload[0]);
  Bytes body = payload.substr(1);
  FieldEditor editor(edit, /*is_trusted=*/true);
  ((type == Records::kType && editor.edit_encoding<Records>(body)) || ...);
  payload.replace(1, Bytes::npos, body);
}

void edit_prepare(const Edit& edit, Bytes& payload) {
  std::optional<VoteRecord> record = decode<VoteRecord>(ByteView(payload).substr(1));
  if (!record) return;
  Bytes prepare(record->prepare);
  FieldEditor(edit, /*is_trusted=*/true).edit_encoding<Prepare>(prepare);
  record->prepare = prepare;
  payload = encode(VoteRecord::kType, *record);
}

void apply_edit(const Edit& edit, NodeLog& log) {
  Bytes& payload = log.records[edit.occurrence % log.records.size()].second;
  if (edit.operation % 8 <= 4) {
    payload = Bytes(RecordPacker().unpack_record(payload));
    // An earlier edit may have removed the record type too.
    if (payload.empty()) return;
  }
  switch (edit.operation % 8) {
    case 7:
      return edit_bytes(edit, log.snapshot);
    case 6:
      return edit_bytes(edit, payload);
    case 5:
      payload = log.records[edit.group % log.records.size()].second;
      return;
    case 4:
      return edit_prepare(edit, payload);
    default:
      edit_record<VoteRecord, CommitRecord, VoteCommitRecord, AbortRecord, UndoRecord,
                  FailuresRecord, WatermarksRecord, PeerProgressRecord, ClientArrivalRecord,
                  ClientConfirmationRecord, ClientExpiryRecord, ResizeRecord>(edit, payload);
  }
}

void run_primary(NodeState& state) {
  SimulatedWorld world(1);
  SimulatedProcess process(world, "host");
  ManualLog log(process);
  for (int count = 0; count < 8; ++count) log.start_next_ballot();
  // Node 1 has lost its whole last ballot, so the primary undoes what depends on it.
  FailureLog failure_log = state.get_failure_log();
  failure_log.append_entry({1, log.get_ballot(), 0, "other:1"});
  failure_log.append_entry({0, log.get_ballot(), log.get_last_lsn() - 1, "host:1"});
  const ClusterConfig config{.nodes = {{1 << 20, {{"host:1"}}}, {1 << 20, {{"other:1"}}}}};
  const Participant participant(0, config, failure_log, state, log, process, process);
  world.run_for(1ms);
}

struct ReplayedNode {
  ReplayedNode() { image.reset({.chunk_bytes = kMaxChunkBytes}); }
  MemoryImage image{[](uint32_t) {}};
  NodeState state{0, image};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const NodeLog valid_log = create_node_log();
  NodeLog log = valid_log;
  for (const Edit& edit : parse_edits(data, size)) apply_edit(edit, log);
  ReplayedNode node;
  if (!node.state.restore_snapshot(log.snapshot).ok()) return 0;
  for (const auto& [lsn, payload] : log.records) {
    if (!node.state.apply_record(lsn, payload).ok()) break;
  }
  ReplayedNode restored_node;
  if (!restored_node.state.restore_snapshot(node.state.serialize_snapshot()).ok()) return 0;
  run_until_check_failure([&] { run_primary(restored_node.state); });
  return 0;
}

}  // namespace minitx
