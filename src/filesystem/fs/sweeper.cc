#include "fs/sweeper.h"

#include <algorithm>

#include "fs/bulk_read.h"
#include "fs/extent_allocations.h"
#include "fs/holds.h"
#include "fs/liveness.h"
#include "fs/locks.h"
#include "fs/references.h"

namespace minitx::fs {
namespace {

// The sweeper takes this many steps in FileSystemOptions::client_timeout.
constexpr int kStepsPerTimeout = 10;
// How many steps without a change of the sweeper's heartbeat make a client take over. Clients that
// have nothing pinned or open can be very many, and check rarely.
constexpr int kTakeoverStepCount = 5;
constexpr int kPassiveTakeoverStepCount = 100;
// All checks go to node 0. Larger clusters have more clients, so each of them checks less often.
constexpr uint32_t kNodeCountPerTakeoverInterval = 16;
// Exceeds the interval of a client's heartbeats, so that a live client needs no watcher.
constexpr int kStepsPerWatchedScan = 3;
constexpr size_t kGroupsPerSlice = 16;
constexpr size_t kGroupsPerExpirySlice = 128;
constexpr size_t kGroupsPerVisit = 512;
// A step ends once it has read this many bitmaps, state records and inodes.
constexpr size_t kMaxStepReadCount = 2048;
constexpr size_t kMaxWatchedExecutionCount = 256;
constexpr Duration kPollDelay = std::chrono::milliseconds(1);
constexpr int kMaxShutdownPollCount = 2000;

// One visit of all groups.
struct Cycle {
  std::vector<Address> remaining_groups;
  // Superblock::has_version_1_inodes is set, and no slice of this cycle has failed.
  bool is_migrating = false;
  size_t read_count = 0;
  // The clients that this cycle has started to watch.
  std::vector<ClientId> clients;
};

// The nonces of clients whose records have been read and exist.
using LiveClients = absl::flat_hash_set<uint64_t>;
// ClientRecord::heartbeat_count by nonce.
using HeartbeatCounts = absl::flat_hash_map<uint64_t, uint64_t>;

struct Unit {
  Address address;
  Bytes bytes;
};

// Returns the units of `table` that are in use. The result is not a snapshot.
Task<std::vector<Unit>> read_used_units(Volume& volume, Table table,
                                        const std::vector<Address>& groups, Cycle& cycle) {
  const TableLayout& layout = volume.geometry[table];
  std::vector<Range> bitmap_ranges;
  bitmap_ranges.reserve(groups.size());
  for (const Address group : groups) {
    bitmap_ranges.push_back(
        {group + layout.bitmap_offset, layout.get_word_count() * sizeof(uint64_t)});
  }
  const std::vector<Bytes> bitmaps =
      co_await read_ranges_sequentially(volume.durable_channel, bitmap_ranges);
  std::vector<Range> ranges;
  for (size_t index = 0; index < groups.size(); ++index) {
    for (size_t word_index = 0; word_index < layout.get_word_count(); ++word_index) {
      BitmapBits bits = {
          bitmap_ranges[index].address + word_index * sizeof(uint64_t),
          parse_bytes<uint64_t>(bitmaps[index], word_index) & layout.get_valid_mask(word_index)};
      for (; bits.mask != 0; bits.mask &= bits.mask - 1) {
        ranges.push_back({layout.get_unit_address(bits), layout.unit_bytes});
      }
    }
  }
  std::vector<Bytes> contents = co_await read_ranges_sequentially(volume.durable_channel, ranges);
  cycle.read_count += groups.size() + ranges.size();
  std::vector<Unit> units;
  units.reserve(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    units.push_back({ranges[index].address, std::move(contents[index])});
  }
  co_return units;
}

// Damage must not stop a sweep, and another client may have done the same work.
Task<> ignore_inode_errors(Task<> task) {
  const Result<> result = co_await task.capture();
  const int number = result.error().number;
  if (number == ETIMEDOUT || number == EINPROGRESS || number == ENFILE) co_return result.error();
  co_return kDone;
}

Task<> sweep_references(Volume& volume, const std::vector<Address>& groups, Cycle& cycle,
                        LiveClients& live_clients) {
  const std::vector<Unit> units = co_await read_used_units(volume, Table::kStates, groups, cycle);
  for (const Unit& unit : units) {
    const auto reference = parse_bytes<Reference>(unit.bytes);
    if (reference.kind == StateKind::kClient) {
      watch_client(volume, reference.client);
      cycle.clients.push_back(reference.client);
    } else if (reference.kind == StateKind::kAllocation) {
      const StoredAllocation stored = {unit.address, parse_bytes<AllocationRecord>(unit.bytes)};
      co_await ignore_inode_errors(free_if_forgotten(volume, stored));
    } else if (reference.kind != StateKind::kFree &&
               !live_clients.contains(reference.client.nonce)) {
      const bool is_released = co_await is_abandoned(volume, reference);
      if (is_released) {
        const StoredReference stored = {unit.address, reference};
        co_await ignore_inode_errors(release_reference(volume, stored));
      } else if (!volume.state.owns_record(reference.client) && reference.client != ClientId()) {
        live_clients.insert(reference.client.nonce);
      }
    }
  }
  co_return kDone;
}

// Frees the inodes that format version 1 left without a name and without a reference.
Task<> sweep_inodes(Volume& volume, const std::vector<Address>& groups, Cycle& cycle) {
  const std::vector<Unit> units = co_await read_used_units(volume, Table::kInodes, groups, cycle);
  for (const Unit& unit : units) {
    const auto inode = parse_bytes<Inode>(unit.bytes);
    if (!inode.is_unlinked() || inode.reference_count > 0) continue;
    const InodeId id = make_inode_id(unit.address, inode.generation);
    co_await ignore_inode_errors(reclaim_inode(volume, id));
  }
  co_return kDone;
}

Task<> finish_migration(Volume& volume) {
  Minitransaction items;
  items.write(0, kSuperblockAddress + offsetof(Superblock, has_version_1_inodes),
              view_bytes(uint64_t{0}));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  co_return kDone;
}

Task<Cycle> begin_cycle(Volume& volume) {
  const Superblock superblock = co_await read_superblock(volume.durable_channel);
  co_await volume.groups.refresh_groups();
  Cycle cycle = {volume.groups.list_groups(), superblock.has_version_1_inodes != 0};
  // Sweepers that run for less than a cycle must not all visit the same groups.
  std::vector<Address>& groups = cycle.remaining_groups;
  std::rotate(groups.begin(), groups.begin() + volume.random() % groups.size(), groups.end());
  co_return cycle;
}

// Returns a cycle over the node's first groups.
Cycle make_node_cycle(const Volume& volume, NodeId node_id, uint64_t max_group_count = UINT64_MAX) {
  Cycle cycle;
  const uint64_t group_count = std::min(volume.groups.get_group_count(node_id), max_group_count);
  for (uint64_t index = 0; index < group_count; ++index)
    cycle.remaining_groups.push_back(get_group_address(node_id, index));
  return cycle;
}

std::vector<Address> take_slice(Cycle& cycle, size_t max_count = kGroupsPerSlice) {
  std::vector<Address>& remaining = cycle.remaining_groups;
  const auto begin = remaining.end() - std::min(remaining.size(), max_count);
  std::vector<Address> groups(begin, remaining.end());
  remaining.erase(begin, remaining.end());
  return groups;
}

Task<> sweep_next_slice(Volume& volume, Cycle& cycle) {
  const std::vector<Address> groups = take_slice(cycle);
  const bool is_migrating = std::exchange(cycle.is_migrating, false);
  if (is_migrating) co_await sweep_inodes(volume, groups, cycle);
  cycle.is_migrating = is_migrating;
  LiveClients live_clients;
  co_await sweep_references(volume, groups, cycle, live_clients);
  if (cycle.remaining_groups.empty() && is_migrating) co_await finish_migration(volume);
  co_return kDone;
}

Task<Cycle> sweep_all_groups(Volume& volume) {
  Cycle cycle = co_await begin_cycle(volume);
  while (!cycle.remaining_groups.empty()) co_await sweep_next_slice(volume, cycle);
  co_return cycle;
}

// Adds the node to `pending_node_ids` if the sweep fails.
Task<> sweep_node(Volume& volume, NodeId node_id, std::shared_ptr<LiveClients> live_clients,
                  absl::flat_hash_set<NodeId>& pending_node_ids) {
  for (Cycle cycle = make_node_cycle(volume, node_id); !cycle.remaining_groups.empty();) {
    const std::vector<Address> groups = take_slice(cycle, kGroupsPerExpirySlice);
    const Result<> swept =
        co_await sweep_references(volume, groups, cycle, *live_clients).capture();
    if (swept.ok()) continue;
    pending_node_ids.insert(node_id);
    break;
  }
  co_return kDone;
}

// Has no effect if another client has expired since the read of `mark`.
Task<> clear_expiry_mark(Volume& volume, NodeId node_id, uint64_t mark) {
  const uint64_t offset = get_offset(get_expiry_mark_address(node_id));
  Minitransaction items;
  items.compare(node_id, offset, view_bytes(mark)).write(node_id, offset, view_bytes(uint64_t{0}));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  co_return kDone;
}

// The client that has expired another one can exit before the end of its own sweep.
Task<> check_expiry_mark(Volume& volume, NodeId node_id) {
  Channel& channel = volume.durable_channel;
  const Bytes bytes = co_await channel.read(get_expiry_mark_address(node_id), sizeof(uint64_t),
                                            channel.make_deadline());
  const auto mark = parse_bytes<uint64_t>(bytes);
  if (mark != 0 && std::exchange(volume.state.expiry_marks[node_id], mark) != mark)
    request_expiry_sweep(volume);
  co_return kDone;
}

// Each node has a task of its own, so that an unavailable one delays no other.
Task<> run_expiry_sweeps(Volume& volume) {
  absl::flat_hash_set<NodeId> pending_node_ids;
  TaskGroup tasks;
  while (volume.state.needs_expiry_sweep || !pending_node_ids.empty() || !tasks.is_empty()) {
    if (std::exchange(volume.state.needs_expiry_sweep, false)) {
      // After a failure, the sweeper's cycle covers the groups that this client does not know.
      (void)co_await volume.groups.refresh_groups().capture();
      for (const NodeId node_id : volume.groups.list_nodes()) pending_node_ids.insert(node_id);
    }
    const auto live_clients = std::make_shared<LiveClients>();
    for (const NodeId node_id : std::exchange(pending_node_ids, {})) {
      if (tasks.is_running(node_id)) pending_node_ids.insert(node_id);
      tasks.start(node_id, sweep_node(volume, node_id, live_clients, pending_node_ids));
    }
    co_await volume.durable_channel.sleep_for(volume.options.client_timeout / kStepsPerTimeout);
    tasks.erase_finished_tasks();
  }
  for (const auto& [node_id, mark] : std::exchange(volume.state.expiry_marks, {}))
    volume.state.tasks.start(mark | kMinNonce, clear_expiry_mark(volume, node_id, mark));
  co_return kDone;
}

// Watches each client in the node's watched groups, unless it has sent a heartbeat since the
// previous scan, and finishes the removals there. Replaces `heartbeat_counts`.
Task<> scan_watched_groups(Volume& volume, NodeId node_id, HeartbeatCounts& heartbeat_counts) {
  Cycle cycle = make_node_cycle(volume, node_id, kWatchedGroupCount);
  if (cycle.remaining_groups.empty()) co_return kDone;
  co_await check_expiry_mark(volume, node_id);
  const std::vector<Unit> units =
      co_await read_used_units(volume, Table::kStates, cycle.remaining_groups, cycle);
  const HeartbeatCounts previous_counts = std::exchange(heartbeat_counts, {});
  for (const Unit& unit : units) {
    const auto record = parse_bytes<ClientRecord>(unit.bytes);
    if (record.kind != StateKind::kClient) continue;
    heartbeat_counts[record.id.nonce] = record.heartbeat_count;
    const auto previous = previous_counts.find(record.id.nonce);
    if (previous == previous_counts.end() || previous->second == record.heartbeat_count)
      watch_client(volume, record.id);
  }
  for (const Unit& unit : units) {
    const StoredReference stored = {unit.address, parse_bytes<Reference>(unit.bytes)};
    if (stored.reference.is_hold() && stored.reference.client == ClientId())
      co_await ignore_inode_errors(release_reference(volume, stored));
  }
  co_return kDone;
}

Task<> advance_cycle(Volume& volume, Cycle& cycle) {
  // The scans of the watched groups must reach an added node before the next cycle.
  co_await volume.groups.refresh_groups();
  if (cycle.remaining_groups.empty()) cycle = co_await begin_cycle(volume);
  cycle.read_count = 0;
  while (!cycle.remaining_groups.empty() && cycle.read_count < kMaxStepReadCount) {
    co_await sweep_next_slice(volume, cycle);
  }
  co_return kDone;
}

// Replaces the sweeper's heartbeat, unless it differs from `heartbeat`. Updates `heartbeat`, and
// returns whether this client is the sweeper.
Task<bool> replace_sweeper_heartbeat(Volume& volume, Bytes& heartbeat) {
  const Bytes next_heartbeat(view_bytes(volume.random()));
  Minitransaction items;
  items.compare(0, kSweeperHeartbeatAddress, heartbeat)
      .write(0, kSweeperHeartbeatAddress, next_heartbeat);
  Channel& channel = volume.durable_channel;
  const TransactionResult result = co_await channel.execute(items, channel.make_deadline());
  heartbeat = result.committed ? next_heartbeat : result.failed_compares[0].actual;
  co_return result.committed;
}

int get_takeover_step_count(const Volume& volume) {
  const bool is_passive = !volume.state.is_registered() && volume.state.inode_uses.empty();
  const uint64_t factor = divide_up(volume.channel.get_node_count(), kNodeCountPerTakeoverInterval);
  return static_cast<int>(factor) * (is_passive ? kPassiveTakeoverStepCount : kTakeoverStepCount);
}

Task<> run_sweeper(Volume& volume, Bytes heartbeat) {
  Cycle cycle;
  absl::node_hash_map<NodeId, HeartbeatCounts> heartbeat_counts;
  // The scans by node id, and the cycle. An unavailable node thus delays no other node's scan.
  TaskGroup tasks;
  constexpr uint64_t kCycleKey = kMaxNodeCount;
  uint64_t step_index = 0;
  for (int step_count = kTakeoverStepCount;;) {
    co_await volume.durable_channel.sleep_for(volume.options.client_timeout / kStepsPerTimeout *
                                              step_count);
    volume.state.tasks.erase_finished_tasks();
    tasks.erase_finished_tasks();
    if (volume.state.sweeper_pause_count > 0) continue;
    const Result<bool> replaced = co_await replace_sweeper_heartbeat(volume, heartbeat).capture();
    const bool is_sweeper = replaced.ok() && *replaced;
    step_count = is_sweeper ? 1 : get_takeover_step_count(volume);
    if (!is_sweeper) continue;
    tasks.start(kCycleKey, advance_cycle(volume, cycle));
    if (step_index++ % kStepsPerWatchedScan != 0) continue;
    for (NodeId node_id = 0; node_id < volume.channel.get_node_count(); ++node_id)
      tasks.start(node_id, scan_watched_groups(volume, node_id, heartbeat_counts[node_id]));
  }
}

std::vector<uint64_t> list_held_generations(const ClientState& state) {
  return {state.held_generations.begin(), state.held_generations.end()};
}

Task<> repair_once(Volume& volume) {
  // The holds of a client that has not expired need no node but their own.
  const Result<> heartbeat = co_await send_heartbeat(volume).capture();
  std::vector<uint64_t> generations = list_held_generations(volume.state);
  // Those on nodes that answer come first, also because the first one gets the client's record.
  absl::flat_hash_map<NodeId, bool> is_available;
  absl::flat_hash_set<uint64_t> available_generations;
  for (const uint64_t generation : generations) {
    if (!volume.state.inode_uses.contains(generation)) continue;
    const NodeId node_id = volume.state.inode_uses.at(generation).inode.get_node_id();
    if (!is_available.contains(node_id)) {
      const bool has_answered = co_await volume.durable_channel.probe_node(node_id, kProbeTimeout);
      is_available[node_id] = has_answered;
    }
    if (is_available[node_id]) available_generations.insert(generation);
  }
  std::partition(generations.begin(), generations.end(),
                 [&](uint64_t generation) { return available_generations.contains(generation); });
  Error error = heartbeat.error();
  // An unavailable node or a full table must not keep the other inodes from being repaired.
  absl::flat_hash_set<NodeId> failed_node_ids;
  for (const uint64_t generation : generations) {
    if (!volume.state.inode_uses.contains(generation)) continue;
    const NodeId node_id = volume.state.inode_uses.at(generation).inode.get_node_id();
    if (failed_node_ids.contains(node_id)) continue;
    const Result<> updated =
        co_await ignore_inode_errors(update_holds(volume, generation)).capture();
    if (updated.ok()) continue;
    error = updated.error();
    failed_node_ids.insert(node_id);
  }
  std::vector<OwnerKey> owner_keys;
  for (const auto& [key, owner] : volume.state.locks) {
    if (owner.stored_version != owner.version) owner_keys.push_back(key);
  }
  for (const OwnerKey& key : owner_keys) {
    const Result<> restored = co_await ignore_inode_errors(restore_locks(volume, key)).capture();
    if (!restored.ok()) error = restored.error();
  }
  request_expiry_sweep(volume);
  if (error.number != 0) co_return error;
  co_return kDone;
}

Task<> run_repairs(Volume& volume) {
  // Even the first repair waits, because the caller of request_repair is changing the state.
  for (Duration delay = Duration::zero(); volume.state.needs_repair;) {
    co_await volume.durable_channel.sleep_for(delay);
    volume.state.needs_repair = false;
    const Result<> repaired = co_await repair_once(volume).capture();
    if (!repaired.ok()) volume.state.needs_repair = true;
    delay = repaired.ok() ? Duration::zero() : volume.options.client_timeout / kStepsPerTimeout;
  }
  co_return kDone;
}

Task<> wait_for_watcher(Volume& volume, ClientId client) {
  while (volume.state.tasks.is_running(client.nonce))
    co_await volume.durable_channel.sleep_for(10 * kPollDelay);
  co_return kDone;
}

// Returns at most kMaxWatchedExecutionCount of the execution or write holds on `id`.
Task<std::vector<StoredReference>> find_execution_holds(Volume& volume, InodeId id) {
  Cycle cycle = make_node_cycle(volume, id.get_node_id());
  std::vector<StoredReference> holds;
  while (!cycle.remaining_groups.empty()) {
    const std::vector<Address> groups = take_slice(cycle);
    const std::vector<Unit> units = co_await read_used_units(volume, Table::kStates, groups, cycle);
    for (const Unit& unit : units) {
      const auto hold = parse_bytes<Reference>(unit.bytes);
      if (get_execution_weight(hold.kind) != 0 && hold.inode == get_inode_address(id))
        holds.push_back({unit.address, hold});
      if (holds.size() == kMaxWatchedExecutionCount) co_return holds;
    }
  }
  co_return holds;
}

// Ends at the first live client, which causes ETXTBSY in any case.
Task<> sweep_executions(Volume& volume, InodeId id) {
  while (true) {
    const std::vector<StoredReference> holds = co_await find_execution_holds(volume, id);
    if (holds.empty()) co_return kDone;
    for (const StoredReference& hold : holds) watch_client(volume, hold.reference.client);
    for (const StoredReference& hold : holds) {
      co_await wait_for_watcher(volume, hold.reference.client);
      const bool is_released = co_await is_abandoned(volume, hold.reference);
      if (!is_released) co_return kDone;
      co_await release_reference(volume, hold);
    }
  }
}

Task<> release_everything(Volume& volume) {
  ClientState& state = volume.state;
  // Like an unlock, the unregistration follows the durability of the updates under the locks.
  if (!state.locks.empty() && volume.options.ack == Acknowledgment::kEarly)
    (void)co_await volume.channel.sync().capture();
  std::vector<OwnerKey> owner_keys;
  for (auto& [key, owner] : state.locks) {
    owner.ranges.clear();
    owner_keys.push_back(key);
  }
  state.lost_owners.clear();
  // This abandons all locks and holds at once, in case the time ends before each is released.
  const uint64_t unregistration_key = (state.id.nonce | kMinNonce) ^ 2;
  state.tasks.start(unregistration_key, unregister_client(volume));
  for (const OwnerKey& key : owner_keys) (void)co_await drop_locks(volume, key).capture();
  for (auto& [generation, use] : state.inode_uses)
    use.pin_count = use.open_count = use.execution_count = use.writer_count = 0;
  const std::vector<uint64_t> generations = list_held_generations(state);
  for (const uint64_t generation : generations) {
    (void)co_await update_holds(volume, generation).capture();
  }
  co_await volume.channel.wait_for_background_tasks();
  while (state.tasks.is_running(unregistration_key))
    co_await volume.durable_channel.sleep_for(kPollDelay);
  // A repair may have registered the client again.
  co_return co_await unregister_client(volume);
}

Task<> visit_cycle(Volume& volume, Cycle& cycle, const StateRecordVisitor& visit) {
  while (!cycle.remaining_groups.empty()) {
    const std::vector<Address> groups = take_slice(cycle, kGroupsPerVisit);
    const std::vector<Unit> units = co_await read_used_units(volume, Table::kStates, groups, cycle);
    for (const Unit& unit : units) visit(unit.address, unit.bytes);
  }
  co_return kDone;
}

}  // namespace

Task<bool> is_abandoned(Volume& volume, Reference reference, std::optional<Deadline> deadline) {
  if (volume.state.owns_record(reference.client) || reference.client == ClientId()) {
    if (volume.state.tokens.contains(reference.token)) co_return false;
    if (reference.is_lock()) co_await fence_unknown_updates(volume, deadline);
    co_return true;
  }
  const bool is_alive = co_await is_client_alive(volume, reference.client, deadline);
  co_return !is_alive;
}

Task<> start_sweeper(Volume& volume) {
  Bytes heartbeat = co_await volume.channel.read(kSweeperHeartbeatAddress, sizeof(uint64_t),
                                                 volume.channel.make_deadline());
  volume.state.tasks.start(kSweeperTask, run_sweeper(volume, std::move(heartbeat)));
  co_return kDone;
}

void request_repair(Volume& volume) {
  volume.state.needs_repair = true;
  volume.state.tasks.start(kRepairTask, run_repairs(volume));
}

void request_expiry_sweep(Volume& volume) {
  volume.state.needs_expiry_sweep = true;
  volume.state.tasks.start(kExpirySweepTask, run_expiry_sweeps(volume));
}

void start_execution_sweep(Volume& volume, InodeId id) {
  volume.state.tasks.start(id.generation, sweep_executions(volume, id));
}

Task<> sweep_and_expire(Volume& volume) {
  // The sweeper would keep restarting the watchers of live clients.
  const auto resume_sweeper = volume.state.pause_sweeper();
  const Cycle cycle = co_await sweep_all_groups(volume);
  for (const ClientId& client : cycle.clients) co_await wait_for_watcher(volume, client);
  co_await sweep_all_groups(volume);
  co_return kDone;
}

Task<bool> wait_for_heartbeat_or_end(Volume& volume, ClientId client) {
  const auto resume_sweeper = volume.state.pause_sweeper();
  watch_client(volume, client);
  co_await wait_for_watcher(volume, client);
  const bool is_alive = co_await is_client_alive(volume, client);
  co_return !is_alive;
}

Task<> visit_state_records(Volume& volume, const StateRecordVisitor& visit) {
  Cycle cycle = co_await begin_cycle(volume);
  co_return co_await visit_cycle(volume, cycle, visit);
}

Task<> visit_node_state_records(Volume& volume, NodeId node_id, const StateRecordVisitor& visit) {
  // The table of groups is on node 0, which an update of another node must not need.
  Cycle cycle;
  volume.channel.refresh_membership();
  for (uint64_t index = 0; index < volume.channel.get_group_count(node_id); ++index)
    cycle.remaining_groups.push_back(get_group_address(node_id, index));
  co_return co_await visit_cycle(volume, cycle, visit);
}

Task<> shut_down_client(Volume& volume) {
  ClientState& state = volume.state;
  if (!state.is_registered() && state.tokens.empty()) co_return kDone;
  state.tasks.start(kShutdownTask, release_everything(volume));
  for (int index = 0; index < kMaxShutdownPollCount && state.tasks.is_running(kShutdownTask);
       ++index) {
    co_await volume.durable_channel.sleep_for(kPollDelay);
  }
  co_return kDone;
}

}  // namespace minitx::fs
