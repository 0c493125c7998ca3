#include "fs/liveness.h"

#include <numeric>

#include "fs/references.h"
#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

constexpr int kHeartbeatsPerTimeout = 5;
// A watcher counts reads and not time, so an outage of the record's node counts as one read.
constexpr int kReadsPerTimeout = 10;
// A node with full disks serves reads and refuses heartbeats, so the last of those reads are
// updates. They span two heartbeat intervals, and the heartbeat of a live client usually precedes
// them.
constexpr int kUpdatesPerTimeout = 5;

Minitransaction make_record_compare(ClientId id, ByteView expected) {
  Minitransaction items;
  items.compare(get_node_id(id.address), get_offset(id.address), expected);
  return items;
}

// Returns items that free the record of `id` if it starts with `expected`.
Minitransaction make_record_removal(Volume& volume, ClientId id, ByteView expected) {
  const NodeId node_id = get_node_id(id.address);
  const BitmapBits bits = volume.geometry[Table::kStates].get_bits(id.address);
  Minitransaction items = make_record_compare(id, expected);
  items.write(node_id, get_offset(id.address), view_bytes(Reference()))
      .write(node_id, get_offset(bits.word_address), view_bytes(uint64_t{0}),
             view_bytes(bits.mask));
  return items;
}

Task<> remove_own_record(Volume& volume, ClientId id) {
  if (id == ClientId()) co_return kDone;
  const Minitransaction items = make_record_removal(volume, id, view_bytes(id));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  co_return kDone;
}

// Also discards the results of the calls of read_fence that are in flight.
void forget_fences(ClientState& state) {
  state.fences.clear();
  state.cleared_fence_sequence = state.fence_sequence;
}

void forget_record(ClientState& state, ClientId id) {
  if (id == state.get_lock_id()) {
    state.separate_lock_id.reset();
    state.unknown_update_counts.clear();
    forget_fences(state);
  }
  if (id == state.id) state.id = {};
  std::erase(state.replaced_ids, id);
}

void handle_own_expiry(Volume& volume, ClientId id) {
  ClientState& state = volume.state;
  if (!state.owns_record(id)) return;
  if (id == state.get_lock_id()) {
    for (const auto& [key, locks] : state.locks) {
      if (!locks.ranges.empty()) state.lost_owners.insert(key);
    }
  }
  if (id == state.id) {
    ++state.hold_epoch;
    state.expired_nonces.insert(id.nonce);
  }
  forget_record(state, id);
  request_repair(volume);
}

Task<> raise_heartbeat_count(Volume& volume, ClientId id,
                             std::optional<Deadline> deadline = std::nullopt) {
  if (id == ClientId()) co_return kDone;
  Minitransaction items = make_record_compare(id, view_bytes(id));
  items.add(get_node_id(id.address),
            get_offset(id.address) + offsetof(ClientRecord, heartbeat_count), 1);
  Channel& channel = volume.durable_channel;
  const TransactionResult result =
      co_await channel.execute(items, deadline.value_or(channel.make_deadline()));
  if (!result.committed) handle_own_expiry(volume, id);
  co_return kDone;
}

// Without locks, the client needs no fence, and its expiry no other node.
Task<> clear_fenced_nodes(Volume& volume, ClientId id) {
  ClientState& state = volume.state;
  if (id != state.get_lock_id() || !state.locks.empty() || !state.unknown_update_counts.empty() ||
      state.fences.empty()) {
    co_return kDone;
  }
  forget_fences(state);
  const NodeId node_id = get_node_id(id.address);
  const uint64_t offset = get_offset(id.address);
  Minitransaction items = make_record_compare(id, view_bytes(id));
  // Fails if a later read_fence commits first.
  items
      .compare(node_id, offset + offsetof(ClientRecord, uses_fences),
               view_bytes(state.fence_sequence))
      .write(node_id, offset + offsetof(ClientRecord, fenced_nodes), view_bytes(FencedNodes()));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  co_return kDone;
}

// Sets ClientState::overdue_nonce within 80% of the client timeout after the last heartbeat.
Task<> detect_overdue_heartbeats(Volume& volume, ClientId id,
                                 std::shared_ptr<uint64_t> success_count) {
  while (volume.state.id == id) {
    const uint64_t previous_count = *success_count;
    co_await volume.durable_channel.sleep_for(2 * volume.options.client_timeout /
                                              kHeartbeatsPerTimeout);
    if (volume.state.id == id && *success_count == previous_count)
      volume.state.overdue_nonce = id.nonce;
  }
  co_return kDone;
}

bool has_hold_or_allocation(const Volume& volume, ClientId id) {
  const auto has_hold = [id](const auto& use) {
    return std::ranges::any_of(
        use.second.holds, [id](const Hold& hold) { return hold.stored.reference.client == id; });
  };
  const auto is_allocation = [id](const auto& allocation) {
    return allocation.second.stored.record.client == id;
  };
  return std::ranges::any_of(volume.state.inode_uses, has_hold) ||
         std::ranges::any_of(volume.pools.allocations, is_allocation);
}

Task<> send_heartbeats(Volume& volume, ClientId id) {
  const auto success_count = std::make_shared<uint64_t>(0);
  volume.state.tasks.start(id.nonce ^ 3, detect_overdue_heartbeats(volume, id, success_count));
  while (volume.state.owns_record(id)) {
    co_await volume.durable_channel.sleep_for(volume.options.client_timeout /
                                              kHeartbeatsPerTimeout);
    const Result<> raised = co_await raise_heartbeat_count(volume, id).capture();
    if (raised.ok()) ++*success_count;
    if (raised.ok() && volume.state.overdue_nonce == id.nonce) volume.state.overdue_nonce = 0;
    (void)co_await clear_fenced_nodes(volume, id).capture();
    if (id != volume.state.id && !has_hold_or_allocation(volume, id))
      std::erase(volume.state.replaced_ids, id);
  }
  co_return kDone;
}

// The keys of a record's tasks differ from its nonce in the bits below kMinNonce.
uint64_t create_nonce(Volume& volume) {
  uint64_t& nonce = volume.state.last_nonce;
  if (nonce == 0) nonce = volume.random() | kMinNonce;
  nonce = (nonce & ~ClientId::kSequenceMask) | ((nonce + 2 * kMinNonce) & ClientId::kSequenceMask);
  return nonce;
}

Task<ClientId> create_client_record(Transaction& transaction, NodeId node_id) {
  Volume& volume = transaction.get_volume();
  transaction.omit_fence();
  const Address address = co_await claim_watched_record(transaction, node_id);
  const ClientRecord record = {.id = {create_nonce(volume), address},
                               .timeout_ns = volume.options.client_timeout.count()};
  transaction.write_uncached(address, view_bytes(record));
  co_await transaction.commit();
  co_return record.id;
}

Task<ClientId> run_record_creation(Volume& volume, NodeId node_id, Deadline deadline) {
  const auto stage = [=](Transaction& transaction) {
    return create_client_record(transaction, node_id);
  };
  const Result<ClientId> id = co_await run_transaction(volume, stage, deadline).capture();
  // The update that needs the record has not been sent, and an unused record expires.
  if (id.error().number == EINPROGRESS) co_return Error{ETIMEDOUT, id.error().message};
  if (!id.ok()) co_return id.error();
  co_return *id;
}

void start_heartbeats(Volume& volume, ClientId id) {
  // The sweeper may have found the record first, and started a watcher with the key `id.nonce`.
  volume.state.tasks.start(id.nonce ^ 1, send_heartbeats(volume, id));
}

void adopt_record(Volume& volume, ClientId id) {
  volume.state.id = id;
  if (volume.options.ack == Acknowledgment::kDurable) volume.state.durable_id = id;
  start_heartbeats(volume, id);
}

// Makes one attempt, because a wrong `false` costs only a separate record.
Task<bool> probe_record(Volume& volume, ClientId id) {
  const Minitransaction items = make_record_compare(id, view_bytes(id));
  Channel::Exchange exchange = volume.durable_channel.send(
      items, std::chrono::steady_clock::now() + kProbeTimeout, std::nullopt);
  const TransactionResult result = co_await exchange;
  co_return result.status.ok();
}

Task<ClientRecord> read_client_record(Volume& volume, ClientId id,
                                      std::optional<Deadline> deadline = std::nullopt) {
  if (!volume.geometry[Table::kStates].contains(id.address)) co_return ClientRecord();
  if (!volume.channel.contains(id.address)) {
    co_return make_errno(EIO, "client record is on an unknown node: address={:#x}", id.address);
  }
  Channel& channel = volume.durable_channel;
  const Bytes bytes =
      co_await channel.read(id.address, kStateBytes, deadline.value_or(channel.make_deadline()));
  co_return parse_bytes<ClientRecord>(bytes);
}

// Has no effect if the stored record differs from `record`.
Task<> expire_client(Volume& volume, ClientRecord record) {
  Minitransaction items = make_record_removal(volume, record.id, view_bytes(record));
  const Address mark = get_expiry_mark_address(get_node_id(record.id.address));
  items.add(get_node_id(mark), get_offset(mark), static_cast<int64_t>(volume.random() | 1));
  const bool fences_all_nodes = record.uses_fences == 1;
  std::vector<NodeId> node_ids(FencedNodes::kBitCount);
  std::iota(node_ids.begin(), node_ids.end(), 0);
  if (fences_all_nodes || record.fenced_nodes.has_large_id != 0) {
    co_await volume.groups.load();
    // The client may use any node that the file system has adopted before the expiry.
    items.compare(0, kGroupTableAddress, volume.groups.get_stored_bytes());
    node_ids = volume.groups.list_nodes();
  }
  for (const NodeId node_id : node_ids) {
    if (!fences_all_nodes && !record.fenced_nodes.may_contain(node_id)) continue;
    const Address fence = get_fence_address(node_id);
    if (!volume.channel.contains(fence)) {
      co_return make_errno(EIO, "cannot fence an unknown node: node_id={}", node_id);
    }
    items.add(node_id, get_offset(fence), 1);
  }
  Channel& channel = volume.durable_channel;
  const TransactionResult result = co_await channel.execute(items, channel.make_deadline());
  if (result.committed) request_expiry_sweep(volume);
  co_return kDone;
}

Task<> expire_if_unresponsive(Volume& volume, ClientId id) {
  const ClientRecord first = co_await read_client_record(volume, id);
  if (id == ClientId() || first.id != id) co_return kDone;
  for (int index = 0; index < kReadsPerTimeout; ++index) {
    co_await volume.durable_channel.sleep_for(Duration(first.timeout_ns) / kReadsPerTimeout);
    Minitransaction items = make_record_compare(id, view_bytes(first));
    if (index >= kReadsPerTimeout - kUpdatesPerTimeout) {
      items.add(get_node_id(id.address),
                get_offset(id.address) + offsetof(ClientRecord, heartbeat_count), 0);
    }
    Channel& channel = volume.durable_channel;
    const TransactionResult result = co_await channel.execute(items, channel.make_deadline());
    if (!result.committed) co_return kDone;
  }
  co_return co_await expire_client(volume, first);
}

// Reads the fence of `node_id` into ClientState::fences, or detects this client's expiry.
Task<> read_fence(Volume& volume, NodeId node_id, Deadline deadline) {
  ClientState& state = volume.state;
  while (!state.is_registered()) co_await register_client(volume, node_id, deadline);
  const ClientId id = state.get_lock_id();
  Minitransaction items = make_record_compare(id, view_bytes(id));
  items.read(node_id, get_offset(get_fence_address(node_id)), sizeof(uint64_t));
  const uint64_t sequence = ++state.fence_sequence;
  FencedNodes added;
  added.insert_node(node_id);
  const uint64_t offset = get_offset(id.address);
  items.maximize(get_node_id(id.address), offset + offsetof(ClientRecord, uses_fences), sequence)
      .write(get_node_id(id.address), offset + offsetof(ClientRecord, fenced_nodes),
             view_bytes(added), view_bytes(added));
  const TransactionResult result = co_await volume.durable_channel.execute(items, deadline);
  if (!result.committed) handle_own_expiry(volume, id);
  if (state.get_lock_id() != id || sequence <= state.cleared_fence_sequence) co_return kDone;
  state.fences[node_id] = parse_bytes<uint64_t>(result.reads[0]);
  co_return kDone;
}

}  // namespace

Task<> replace_overdue_record(Volume& volume, NodeId node_id, Deadline deadline) {
  ClientState& state = volume.state;
  const ClientId old_id = state.id;
  if (!state.has_overdue_record() || get_node_id(old_id.address) == node_id) co_return kDone;
  const bool is_available = co_await probe_record(volume, old_id);
  if (is_available) co_return kDone;
  const KeyedMutex::Guard guard = co_await state.registration_mutex.acquire(node_id);
  if (state.id != old_id) co_return kDone;
  const ClientId id = co_await run_record_creation(volume, node_id, deadline);
  if (state.id != old_id) {
    volume.channel.start_background_task(id.nonce, remove_own_record(volume, id));
    co_return kDone;
  }
  state.separate_lock_id = state.get_lock_id();
  state.replaced_ids.push_back(old_id);
  state.expired_nonces.insert(old_id.nonce);
  ++state.hold_epoch;
  adopt_record(volume, id);
  request_repair(volume);
  co_return kDone;
}

Task<ClientId> register_client(Volume& volume, NodeId node_id, Deadline deadline) {
  constexpr Duration kPollDelay = std::chrono::milliseconds(1);
  ClientState& state = volume.state;
  if (state.has_overdue_record()) co_await replace_overdue_record(volume, node_id, deadline);
  // Concurrent calls share one registration, unless its node does not answer.
  for (Duration waited = {};
       state.id == ClientId() && state.registration_count > 0 && waited < kProbeTimeout;
       waited += kPollDelay) {
    co_await volume.channel.sleep_for(kPollDelay);
  }
  if (state.id != ClientId()) co_return state.id;
  ++state.registration_count;
  const absl::Cleanup end_registration = [&state] { --state.registration_count; };
  const KeyedMutex::Guard guard = co_await state.registration_mutex.acquire(node_id);
  if (state.id != ClientId()) co_return state.id;
  const ClientId id = co_await run_record_creation(volume, node_id, deadline);
  if (state.id != ClientId()) {
    volume.channel.start_background_task(id.nonce, remove_own_record(volume, id));
    co_return state.id;
  }
  adopt_record(volume, id);
  co_return id;
}

Task<ClientId> register_client_durably(Volume& volume, NodeId node_id, Deadline deadline) {
  while (true) {
    const ClientId id = co_await register_client(volume, node_id, deadline);
    if (id == volume.state.durable_id) co_return id;
    co_await raise_heartbeat_count(volume, id, deadline);
    if (id == volume.state.id) volume.state.durable_id = id;
  }
}

Task<ClientId> register_lock_client(Volume& volume, NodeId node_id, Deadline deadline) {
  ClientState& state = volume.state;
  const ClientId old_id = state.get_lock_id();
  const auto can_replace_record = [&] {
    return state.get_lock_id() == old_id && state.unknown_update_counts.empty() &&
           !state.has_granted_lock();
  };
  const NodeId old_node_id = get_node_id(old_id.address);
  if (state.is_registered() && old_node_id != node_id && can_replace_record()) {
    const bool is_available = co_await probe_record(volume, old_id);
    if (!is_available && can_replace_record()) {
      const ClientId id = co_await run_record_creation(volume, node_id, deadline);
      if (can_replace_record()) {
        // A sweeper expires an earlier separate record, unless it is in `replaced_ids`.
        state.separate_lock_id = id;
        forget_fences(state);
        start_heartbeats(volume, id);
      } else {
        co_await remove_own_record(volume, id);
      }
    }
  }
  if (state.is_registered()) co_return state.get_lock_id();
  co_return co_await register_client(volume, node_id, deadline);
}

Task<> send_heartbeat(Volume& volume) { return raise_heartbeat_count(volume, volume.state.id); }

Task<> unregister_client(Volume& volume) {
  co_await fence_unknown_updates(volume);
  ClientState& state = volume.state;
  std::vector<ClientId> ids = {state.separate_lock_id.value_or(ClientId()), state.id};
  for (const ClientId& id : state.replaced_ids) {
    if (id != state.separate_lock_id) ids.push_back(id);
  }
  for (const ClientId& id : ids) forget_record(state, id);
  for (const ClientId& id : ids) co_await remove_own_record(volume, id);
  co_return kDone;
}

Task<uint64_t> load_fence(Volume& volume, NodeId node_id, Deadline deadline) {
  const ClientState& state = volume.state;
  while (state.lost_owners.empty()) {
    if (state.fences.contains(node_id)) co_return state.fences.at(node_id);
    co_await read_fence(volume, node_id, deadline);
  }
  co_return make_lost_locks_error(volume);
}

Task<> fence_unknown_updates(Volume& volume, std::optional<Deadline> deadline) {
  auto& counts = volume.state.unknown_update_counts;
  while (!counts.empty()) {
    const NodeId node_id = counts.begin()->first;
    const uint64_t count = counts.begin()->second;
    Minitransaction items;
    items.add(node_id, get_offset(get_fence_address(node_id)), 1);
    co_await volume.durable_channel.execute(
        items, deadline.value_or(volume.durable_channel.make_deadline()));
    if (counts.contains(node_id) && counts.at(node_id) == count) counts.erase(node_id);
  }
  co_return kDone;
}

Error make_lost_locks_error(const Volume& volume) {
  return make_errno(EIO,
                    "this client has lost its file locks, and fails until they are unlocked: "
                    "lock_owner_count={} client_timeout_ms={}",
                    volume.state.lost_owners.size(),
                    volume.options.client_timeout / std::chrono::milliseconds(1));
}

Task<bool> is_client_alive(Volume& volume, ClientId id, std::optional<Deadline> deadline) {
  const ClientRecord record = co_await read_client_record(volume, id, deadline);
  co_return id != ClientId() && record.id == id;
}

Task<std::optional<Duration>> read_client_timeout(Volume& volume, ClientId id) {
  const ClientRecord record = co_await read_client_record(volume, id);
  if (record.id != id) co_return std::nullopt;
  co_return Duration(record.timeout_ns);
}

void watch_client(Volume& volume, ClientId id) {
  if (!volume.state.owns_record(id))
    volume.state.tasks.start(id.nonce, expire_if_unresponsive(volume, id));
}

}  // namespace minitx::fs
