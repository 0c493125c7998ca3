#include "fs/change_notices.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "fs/inodes.h"
#include "fs/liveness.h"
#include "fs/references.h"
#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

constexpr Duration kMinPollDelay = std::chrono::microseconds(500);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(20);
// The delay between two polls is this fraction of the wait so far.
constexpr int kWaitDivisor = 8;
constexpr Duration kLivenessCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kErrorDelay = std::chrono::milliseconds(100);
// A scan finds each hold that exists throughout it, and the second one a replacement of a hold.
constexpr int kMaxScanCount = 2;

// By nonce.
using ClientTimeouts = absl::flat_hash_map<uint64_t, Duration>;
using AddressSet = absl::btree_set<Address>;

// Some references of an inode, as of one instant.
struct ReferenceSnapshot {
  std::vector<StoredReference> references;
  uint32_t update_count = 0;
  bool is_complete = false;
};

// The state of one announce_change.
struct Announcement {
  InodeId inode;
  ChangeKind kind = ChangeKind::kOther;
  // The state records in which a reference of the inode is expected.
  AddressSet addresses;
  // The keys of the clients that have yet to acknowledge. Unset before the first search.
  std::optional<absl::flat_hash_set<uint64_t>> awaited_client_keys;
  // The Inode::update_count of the first search.
  uint32_t update_count = 0;
  // The tokens of the holds whose notice counts this announcement has raised.
  absl::flat_hash_set<uint64_t> notified_tokens;
};

// Adds the references of the inode among `records`, which start at `address`.
void collect_references(InodeId inode, Address address, ByteView records,
                        std::vector<StoredReference>& references) {
  for (size_t index = 0; index < records.size() / kStateBytes; ++index) {
    const auto reference = parse_bytes<Reference>(records, index);
    if ((reference.is_hold() || reference.is_lock()) && reference.inode == get_inode_address(inode))
      references.push_back({address + index * kStateBytes, reference});
  }
}

// Reads the inode, the records at `addresses` and, if `reads_group`, all of the inode's group.
Task<ReferenceSnapshot> read_references(Volume& volume, InodeId id, const AddressSet& addresses,
                                        bool reads_group) {
  const TableLayout& layout = volume.geometry[Table::kStates];
  const Address group = get_containing_group(get_inode_address(id));
  Minitransaction items;
  std::vector<Address> read_addresses;
  const auto add_read = [&](Address address, size_t length) {
    items.read(id.get_node_id(), get_offset(address), length);
    read_addresses.push_back(address);
  };
  add_read(get_inode_address(id), sizeof(Inode));
  if (reads_group) add_read(group + layout.table_offset, layout.unit_count * kStateBytes);
  for (const Address address : addresses) {
    if (!reads_group || get_containing_group(address) != group) add_read(address, kStateBytes);
  }
  const TransactionResult result =
      co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  const auto inode = parse_bytes<Inode>(result.reads[0]);
  ReferenceSnapshot snapshot = {
      .update_count = make_attributes(get_inode_address(id), inode).update_count,
      .is_complete = true};
  if (!inode.matches(id)) co_return snapshot;
  for (size_t index = 1; index < read_addresses.size(); ++index)
    collect_references(id, read_addresses[index], result.reads[index], snapshot.references);
  snapshot.is_complete = snapshot.references.size() == inode.reference_count;
  co_return snapshot;
}

// Returns the references of the inode, and leaves their addresses in `addresses`.
Task<ReferenceSnapshot> find_references(Volume& volume, InodeId id, AddressSet& addresses) {
  ReferenceSnapshot snapshot = co_await read_references(volume, id, addresses, false);
  if (!snapshot.is_complete) snapshot = co_await read_references(volume, id, addresses, true);
  const StateRecordVisitor add_address = [&](Address address, ByteView record) {
    if (parse_bytes<Reference>(record).inode == get_inode_address(id)) addresses.insert(address);
  };
  for (int count = 0; count < kMaxScanCount && !snapshot.is_complete; ++count) {
    co_await visit_node_state_records(volume, id.get_node_id(), add_address);
    snapshot = co_await read_references(volume, id, addresses, true);
  }
  addresses.clear();
  for (const StoredReference& stored : snapshot.references) addresses.insert(stored.address);
  if (const auto use = volume.state.inode_uses.find(id.generation);
      use != volume.state.inode_uses.end()) {
    use->second.reference_addresses.assign(addresses.begin(), addresses.end());
  }
  co_return snapshot;
}

void add_hold_compare(Minitransaction& items, const StoredReference& hold) {
  items.compare(get_node_id(hold.address), get_offset(hold.address),
                view_bytes(hold.reference).substr(0, kConstantHoldBytes));
}

// Raises the notice counts of the `holds` that have no notice yet, or whose acknowledgment did not
// suffice, unless one of them is gone.
Task<> send_notices(Volume& volume, Announcement& announcement,
                    const std::vector<StoredReference>& holds) {
  const NodeId node_id = announcement.inode.get_node_id();
  Minitransaction items;
  std::vector<uint64_t> tokens;
  for (const StoredReference& hold : holds) {
    if (announcement.notified_tokens.contains(hold.reference.token) &&
        hold.reference.has_pending_notice()) {
      continue;
    }
    const uint64_t offset = get_offset(hold.address) + offsetof(Reference, first_offset);
    add_hold_compare(items, hold);
    items.add(node_id, offset, 1);
    tokens.push_back(hold.reference.token);
  }
  if (tokens.empty()) co_return kDone;
  const TransactionResult result =
      co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  if (result.committed) announcement.notified_tokens.insert(tokens.begin(), tokens.end());
  co_return kDone;
}

// Returns the holds of the clients that have yet to acknowledge. Each has then got a notice, unless
// one has just been released.
Task<std::vector<StoredReference>> advance_announcement(Volume& volume,
                                                        Announcement& announcement) {
  ReferenceSnapshot snapshot =
      co_await find_references(volume, announcement.inode, announcement.addresses);
  if (!announcement.awaited_client_keys) announcement.update_count = snapshot.update_count;
  std::vector<StoredReference> holds = std::move(snapshot.references);
  std::erase_if(holds, [&](const StoredReference& hold) {
    return !hold.reference.accepts_notices() || volume.state.owns_record(hold.reference.client);
  });
  // A client whose first hold is later than the first search has opened the changed file. One that
  // replaces its hold, also under a new record, has at least one at each instant.
  absl::flat_hash_set<uint64_t> keys;
  for (const StoredReference& hold : holds) {
    const uint64_t key = hold.reference.client.get_client_key();
    if (!announcement.awaited_client_keys || announcement.awaited_client_keys->contains(key))
      keys.insert(key);
  }
  for (const StoredReference& hold : holds) {
    const uint32_t count = announcement.kind == ChangeKind::kTruncation
                               ? hold.reference.get_exact_update_count()
                               : hold.reference.get_applied_update_count();
    // The counts wrap around, so a hold's count must lie between the first and the current one.
    if (count - announcement.update_count <= snapshot.update_count - announcement.update_count) {
      keys.erase(hold.reference.client.get_client_key());
    }
  }
  std::erase_if(holds, [&](const StoredReference& hold) {
    return !keys.contains(hold.reference.client.get_client_key());
  });
  announcement.awaited_client_keys = std::move(keys);
  co_await send_notices(volume, announcement, holds);
  co_return holds;
}

// The node of a live client's record can be unavailable, so no wait for a notice may await this.
Task<> release_if_expired(Volume& volume, StoredReference hold,
                          std::shared_ptr<ClientTimeouts> timeouts) {
  const std::optional<Duration> timeout =
      co_await read_client_timeout(volume, hold.reference.client);
  if (!timeout) co_return co_await release_reference(volume, hold);
  (*timeouts)[hold.reference.client.nonce] = *timeout;
  watch_client(volume, hold.reference.client);
  co_return kDone;
}

}  // namespace

Task<> announce_change(Volume& volume, InodeId inode, ChangeKind kind,
                       std::function<bool()> is_cancelled) {
  Announcement announcement = {inode, kind};
  if (const auto use = volume.state.inode_uses.find(inode.generation);
      use != volume.state.inode_uses.end()) {
    const std::vector<Address>& addresses = use->second.reference_addresses;
    announcement.addresses.insert(addresses.begin(), addresses.end());
    for (const Hold& hold : use->second.holds) announcement.addresses.insert(hold.stored.address);
  }
  Duration wait_duration = {};
  Duration next_check = kLivenessCheckInterval;
  const auto timeouts = std::make_shared<ClientTimeouts>();
  const uint64_t key_mask = volume.random();
  // A client that reaches the node of its record, but not that of the inode, never expires.
  const auto is_overdue = [&](const StoredReference& hold) {
    const auto entry = timeouts->find(hold.reference.client.nonce);
    const Duration timeout =
        entry != timeouts->end() ? entry->second : volume.options.client_timeout;
    return wait_duration >= std::max(timeout + timeout / 2, 4 * kLivenessCheckInterval);
  };
  while (!is_cancelled()) {
    const auto holds = co_await advance_announcement(volume, announcement).capture();
    if (holds.ok() && std::ranges::all_of(*holds, is_overdue)) break;
    if (holds.ok() && wait_duration >= next_check) {
      next_check = wait_duration + kLivenessCheckInterval;
      for (const StoredReference& hold : *holds)
        volume.state.tasks.start((hold.reference.token ^ key_mask) | kMinNonce,
                                 release_if_expired(volume, hold, timeouts));
    }
    const Duration delay =
        holds.ok() ? std::clamp(wait_duration / kWaitDivisor, kMinPollDelay, kMaxPollDelay)
                   : kErrorDelay;
    co_await volume.durable_channel.sleep_for(delay);
    wait_duration += delay;
  }
  co_return kDone;
}

Task<> wait_for_mounts(Volume& volume, InodeId inode, ChangeKind kind) {
  bool has_timed_out = false;
  const Deadline deadline = volume.channel.make_deadline();
  const std::function<bool()> is_cancelled = [&] {
    return has_timed_out = Deadline::clock::now() >= deadline;
  };
  co_await announce_change(volume, inode, kind, is_cancelled);
  if (!has_timed_out) co_return kDone;
  co_return make_errno(
      EIO, "the update has committed, but a mount with the open file is silent: inode_number={}",
      inode.number);
}

Task<ChangeNotice> read_change_notice(Volume& volume, InodeId id) {
  const auto use = volume.state.inode_uses.find(id.generation);
  if (use == volume.state.inode_uses.end() || use->second.holds.empty())
    co_return make_errno(ENOENT, "this client has no hold on inode_number={}", id.number);
  ChangeNotice notice = {.hold = use->second.holds.back().stored};
  Minitransaction items;
  items.read(id.get_node_id(), get_offset(get_inode_address(id)), sizeof(Inode))
      .read(id.get_node_id(), get_offset(notice.hold.address), kStateBytes);
  const TransactionResult result =
      co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  const auto inode = parse_bytes<Inode>(result.reads[0]);
  if (!inode.matches(id)) co_return make_errno(ESTALE, "inode_number={} is freed", id.number);
  notice.attributes = make_attributes(get_inode_address(id), inode);
  const auto stored = parse_bytes<Reference>(result.reads[1]);
  notice.has_lost_hold = !stored.has_same_owner(notice.hold.reference);
  if (!notice.has_lost_hold) notice.hold.reference = stored;
  co_return notice;
}

Task<> acknowledge_change_notice(Volume& volume, ChangeNotice notice,
                                 std::optional<uint32_t> exact_update_count) {
  const auto use = volume.state.inode_uses.find(notice.attributes.inode.generation);
  if (use == volume.state.inode_uses.end() || use->second.holds.empty()) co_return kDone;
  use->second.applied_update_count = notice.attributes.update_count;
  if (exact_update_count) use->second.exact_update_count = *exact_update_count;
  // Opens and closes can replace the hold faster than a notice is applied.
  const StoredReference& hold = use->second.holds.back().stored;
  const std::array counts = {notice.attributes.update_count,
                             notice.hold.reference.get_notice_count()};
  const size_t count = hold.reference.has_same_owner(notice.hold.reference) ? 2 : 1;
  Minitransaction items;
  add_hold_compare(items, hold);
  items.write(get_node_id(hold.address),
              get_offset(hold.address) + offsetof(Reference, last_offset),
              view_bytes(counts).substr(0, count * sizeof(uint32_t)));
  items.write(get_node_id(hold.address),
              get_offset(hold.address) + offsetof(Reference, lock_version),
              view_bytes(use->second.exact_update_count));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  co_return kDone;
}

}  // namespace minitx::fs
