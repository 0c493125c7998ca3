#include "fs/leases.h"

#include <algorithm>
#include <bit>

#include "fs/bulk_read.h"
#include "fs/holds.h"
#include "fs/liveness.h"
#include "fs/references.h"
#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

constexpr Duration kMinPollDelay = std::chrono::microseconds(500);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(50);
// A running mount usually acknowledges within this time.
constexpr Duration kLivenessCheckDelay = std::chrono::milliseconds(200);
constexpr Duration kProgressInterval = std::chrono::milliseconds(100);
constexpr Duration kMinLeaseTimeout = std::chrono::seconds(2);
// A watcher counts reads and not time, so an outage of the node counts as one read.
constexpr int kReadsPerTimeout = 10;

bool has_reached(uint32_t count, uint32_t target_count) {
  return static_cast<int32_t>(count - target_count) >= 0;
}

// `current` is the record at the address of `lease`.
bool is_same_lease(const StoredReference& lease, const Lease& current) {
  return current.kind == StateKind::kLease && current.token == lease.reference.token;
}

bool is_only_lease(const StoredReference& lease, const Lease& current) {
  return is_same_lease(lease, current) && current.next_lease == 0 && current.previous_lease == 0;
}

// Returns whether the holder has done nothing since `lease` was read.
bool is_unchanged_lease(const StoredReference& lease, const Lease& current) {
  const auto earlier = std::bit_cast<Lease>(lease.reference);
  return is_same_lease(lease, current) &&
         current.acknowledged_count == earlier.acknowledged_count &&
         current.progress_count == earlier.progress_count;
}

Task<Address> get_lease_address(Volume& volume, InodeId id, LockIndex index) {
  const Address address = get_lock_address(id.get_node_id(), index);
  if (volume.geometry[Table::kStates].contains(address) && volume.channel.contains(address)) {
    co_return address;
  }
  co_return make_errno(EIO, "invalid lease: inode_number={} address={:#x}", id.number, address);
}

// Returns the new list, or std::nullopt if no other client has a lease.
Task<std::optional<LeaseList>> raise_announcement_count(Transaction& transaction, InodeId id) {
  transaction.omit_fence();
  transaction.require_durable_result();
  const Inode inode = co_await load_inode(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, has_leases), view_bytes(inode.has_leases));
  transaction.expect(MINITX_INODE_FIELD(id, leases), view_bytes(inode.leases));
  const std::optional<StoredReference> own = find_own_lease(transaction.get_volume(), id);
  Lease current;
  if (own) {
    const Reference reference = co_await load_reference(transaction, own->address);
    current = std::bit_cast<Lease>(reference);
  }
  if (inode.has_leases == 0 || (own && is_only_lease(*own, current))) {
    co_await transaction.commit();
    co_return std::nullopt;
  }
  LeaseList leases = inode.leases;
  const uint32_t count = ++leases.announcement_count;
  transaction.write(MINITX_INODE_FIELD(id, leases), view_bytes(leases));
  if (own && is_same_lease(*own, current)) {
    if (current.acknowledged_count + 1 == count) {
      current.acknowledged_count = current.partial_count = count;
    }
    transaction.write({own->address}, view_bytes(current));
  }
  co_await transaction.commit();
  co_return leases;
}

Task<> release_if_abandoned(Volume& volume, StoredReference lease) {
  const bool is_released = co_await is_abandoned(volume, lease.reference);
  if (is_released) co_return co_await release_reference(volume, lease);
  watch_client(volume, lease.reference.client);
  co_return kDone;
}

Task<> revoke_lease(Transaction& transaction, InodeId id, StoredReference lease) {
  transaction.omit_fence();
  transaction.require_durable_result();
  const Reference current = co_await load_reference(transaction, lease.address);
  if (is_unchanged_lease(lease, std::bit_cast<Lease>(current))) {
    co_await unlink_lease(transaction, id, current);
    const Reference hold = {.client = current.client,
                            .kind = StateKind::kHold,
                            .token = current.token,
                            .inode = current.inode};
    transaction.write({lease.address}, view_bytes(hold));
  }
  co_await transaction.commit();
  co_return kDone;
}

Task<> revoke_if_unresponsive(Volume& volume, InodeId id, StoredReference lease) {
  Channel& channel = volume.durable_channel;
  const Duration timeout =
      std::chrono::milliseconds(std::bit_cast<Lease>(lease.reference).timeout_ms);
  for (int index = 0; index < kReadsPerTimeout; ++index) {
    co_await channel.sleep_for(timeout / kReadsPerTimeout);
    const Bytes bytes = co_await channel.read(lease.address, kStateBytes, channel.make_deadline());
    if (!is_unchanged_lease(lease, parse_bytes<Lease>(bytes))) co_return kDone;
  }
  const auto stage = [&](Transaction& transaction) { return revoke_lease(transaction, id, lease); };
  co_return co_await run_transaction(volume, stage);
}

// Returns at least the leases from `index` on that have not ended meanwhile.
Task<std::vector<StoredReference>> list_leases(Volume& volume, InodeId id, LockIndex index) {
  Channel& channel = volume.durable_channel;
  const Deadline deadline = channel.make_deadline();
  std::vector<StoredReference> leases;
  // New leases enter at the front, so a walk from any lease reaches all earlier ones.
  while (index != 0) {
    const Address address = co_await get_lease_address(volume, id, index);
    const Bytes bytes = co_await channel.read(address, kStateBytes, deadline);
    const auto lease = parse_bytes<Lease>(bytes);
    if (lease.kind == StateKind::kLease && lease.inode == get_inode_address(id)) {
      leases.push_back({address, parse_bytes<Reference>(bytes)});
      index = lease.next_lease;
    } else {
      const Bytes inode_bytes =
          co_await channel.read(get_inode_address(id), sizeof(Inode), deadline);
      const auto inode = parse_bytes<Inode>(inode_bytes);
      leases.clear();
      index = inode.matches(id) ? inode.get_first_lease() : 0;
    }
  }
  co_return leases;
}

// Reads `leases` again, and erases those that have ended. Returns whether one reports progress.
Task<bool> reread_leases(Volume& volume, std::vector<StoredReference>& leases, Deadline deadline) {
  std::vector<Range> ranges;
  ranges.reserve(leases.size());
  for (const StoredReference& lease : leases) ranges.push_back({lease.address, kStateBytes});
  if (std::chrono::steady_clock::now() >= deadline) {
    co_return make_errno(ETIMEDOUT,
                         "lease_count={} mounts have not acknowledged a change: timeout_ms={}",
                         leases.size(), volume.options.timeout / std::chrono::milliseconds(1));
  }
  const std::vector<Bytes> contents =
      co_await read_ranges_sequentially(volume.durable_channel, ranges);
  std::vector<StoredReference> kept;
  bool has_progress = false;
  for (size_t index = 0; index < leases.size(); ++index) {
    const auto current = parse_bytes<Lease>(contents[index]);
    if (!is_same_lease(leases[index], current)) continue;
    if (current.progress_count != std::bit_cast<Lease>(leases[index].reference).progress_count)
      has_progress = true;
    kept.push_back({leases[index].address, std::bit_cast<Reference>(current)});
  }
  leases = std::move(kept);
  co_return has_progress;
}

Task<> update_own_lease(Volume& volume, StoredReference lease,
                        std::function<void(Transaction&)> update) {
  const auto stage = [&](Transaction& transaction) -> Task<> {
    transaction.omit_fence();
    const bool is_stored = co_await is_lease_stored(transaction, lease);
    if (is_stored) update(transaction);
    co_await transaction.commit();
    co_return kDone;
  };
  co_return co_await run_transaction(volume, stage);
}

// What a wait with Announcement::blocks_acknowledgment has stored in its client's lease.
struct BlockedLease {
  std::optional<uint32_t> partial_count;
  PageState page_state = PageState::kPending;
  Deadline next_report_time;
};

// Reports progress, and with `has_cycle` also acknowledges partially.
Task<> report_blocked_lease(Volume& volume, InodeId id, const Announcement& announcement,
                            bool has_cycle, BlockedLease& state) {
  const std::optional<StoredReference> own = find_own_lease(volume, id);
  if (!own) co_return kDone;
  const std::vector<StoredReference> leases(1, *own);
  if (has_cycle) {
    const auto pending = co_await read_pending_announcements(volume, leases);
    if (pending[0].needs_refresh && pending[0].count != state.partial_count) {
      const PageState page_state = co_await announcement.block_stale_pages();
      if (page_state != PageState::kPending) state = {pending[0].count, page_state};
    }
  }
  if (std::chrono::steady_clock::now() < state.next_report_time) co_return kDone;
  state.next_report_time = std::chrono::steady_clock::now() + kProgressInterval;
  // Another wait of this client can overwrite these fields, so each report repeats them.
  const auto update = [address = leases[0].address, state](Transaction& transaction) {
    transaction.write({address, offsetof(Lease, is_blocked)}, view_bytes(uint8_t{1}));
    transaction.add({address, offsetof(Lease, progress_count)}, 1);
    if (!state.partial_count) return;
    transaction.write({address, offsetof(Lease, partial_count)}, view_bytes(*state.partial_count));
    transaction.write({address, offsetof(Lease, has_stale_pages)},
                      view_bytes(state.page_state == PageState::kStale));
  };
  co_return co_await update_own_lease(volume, leases[0], update);
}

}  // namespace

bool make_lease(Transaction& transaction, Inode& inode, StoredReference& hold) {
  Reference& reference = hold.reference;
  if (!transaction.get_volume().state.takes_leases || reference.client == ClientId() ||
      make_inode_id(reference.inode, inode.generation).get_type() != S_IFREG) {
    return false;
  }
  const LeaseList leases = {inode.get_first_lease(), inode.leases.announcement_count};
  const Duration timeout =
      std::max(kMinLeaseTimeout, transaction.get_volume().options.client_timeout);
  reference = std::bit_cast<Reference>(
      Lease{.client = reference.client,
            .acknowledged_count = leases.announcement_count,
            .token = reference.token,
            .inode = reference.inode,
            .partial_count = leases.announcement_count,
            .timeout_ms = static_cast<uint32_t>(timeout / std::chrono::milliseconds(1)),
            .next_lease = leases.first_lease});
  transaction.create(hold.address, view_bytes(reference));
  inode.leases = {get_lock_index(hold.address), leases.announcement_count};
  inode.has_leases = 1;
  return true;
}

Task<> link_lease(Transaction& transaction, InodeId id, Inode inode, StoredReference& hold) {
  Inode changed = inode;
  if (!make_lease(transaction, changed, hold)) co_return kDone;
  transaction.expect(MINITX_INODE_FIELD(id, has_leases), view_bytes(inode.has_leases));
  transaction.expect(MINITX_INODE_FIELD(id, leases), view_bytes(inode.leases));
  transaction.write(MINITX_INODE_FIELD(id, has_leases), view_bytes(changed.has_leases));
  transaction.write(MINITX_INODE_FIELD(id, leases), view_bytes(changed.leases));
  if (inode.has_leases == 0) co_return kDone;
  const Address next =
      co_await get_lease_address(transaction.get_volume(), id, inode.leases.first_lease);
  transaction.write({next, offsetof(Lease, previous_lease)},
                    view_bytes(changed.leases.first_lease));
  co_return kDone;
}

Task<> unlink_lease(Transaction& transaction, InodeId id, Reference hold) {
  if (hold.kind != StateKind::kLease) co_return kDone;
  Volume& volume = transaction.get_volume();
  const auto lease = std::bit_cast<Lease>(hold);
  if (lease.next_lease != 0) {
    const Address next = co_await get_lease_address(volume, id, lease.next_lease);
    transaction.write({next, offsetof(Lease, previous_lease)}, view_bytes(lease.previous_lease));
  }
  if (lease.previous_lease != 0) {
    const Address previous = co_await get_lease_address(volume, id, lease.previous_lease);
    transaction.write({previous, offsetof(Lease, next_lease)}, view_bytes(lease.next_lease));
  } else if (lease.next_lease != 0) {
    transaction.write(MINITX_INODE_FIELD(id, leases.first_lease), view_bytes(lease.next_lease));
  } else {
    transaction.write(MINITX_INODE_FIELD(id, has_leases), view_bytes(uint8_t{0}));
  }
  co_return kDone;
}

std::optional<StoredReference> find_own_lease(const Volume& volume, InodeId id) {
  const auto use = volume.state.inode_uses.find(id.generation);
  if (use == volume.state.inode_uses.end()) return std::nullopt;
  for (const Hold& hold : use->second.holds) {
    if (hold.epoch == use->second.holds.back().epoch &&
        hold.stored.reference.kind == StateKind::kLease) {
      return hold.stored;
    }
  }
  return std::nullopt;
}

Task<bool> is_lease_stored(Transaction& transaction, StoredReference lease) {
  const ByteView bytes = co_await transaction.load(lease.address, kStateBytes);
  const auto current = parse_bytes<Lease>(bytes);
  transaction.expect_identity({lease.address, offsetof(Lease, kind)}, view_bytes(current.kind));
  transaction.expect_identity({lease.address, offsetof(Lease, token)}, view_bytes(current.token));
  co_return is_same_lease(lease, current);
}

Task<TransactionResult> commit_data_change(Transaction& transaction, InodeId id) {
  Volume& volume = transaction.get_volume();
  const std::optional<StoredReference> own = find_own_lease(volume, id);
  const size_t read_index =
      transaction.read(MINITX_INODE_FIELD(id, has_leases).get_address(), sizeof(uint8_t));
  if (own) transaction.read(own->address, kStateBytes);
  TransactionResult result = co_await transaction.commit();
  if (parse_bytes<uint8_t>(result.reads[read_index]) == 0 ||
      (own && is_only_lease(*own, parse_bytes<Lease>(result.reads[read_index + 1])))) {
    co_return result;
  }
  if (volume.state.takes_leases) {
    const auto use = volume.state.inode_uses.find(id.generation);
    if (use != volume.state.inode_uses.end()) ++use->second.change_count;
    co_return result;
  }
  const Announcement announcement;
  const Result<bool> announced = co_await announce_change(volume, id, announcement).capture();
  if (announced.ok()) co_return result;
  co_return make_errno(EINPROGRESS,
                       "the update of inode_number={} has committed, but a mount that has the file "
                       "open has not acknowledged it: {}",
                       id.number, announced.error().message);
}

Task<bool> announce_change(Volume& volume, InodeId id, const Announcement& announcement) {
  const auto stage = [&](Transaction& transaction) {
    return raise_announcement_count(transaction, id);
  };
  const auto raised = co_await run_transaction(volume, stage).capture();
  if (!raised.ok() && raised.error().number != ESTALE) co_return raised.error();
  const LeaseList list = raised.ok() ? raised->value_or(LeaseList()) : LeaseList();
  Duration total_delay = Duration::zero();
  bool is_blocked = false;
  bool is_complete = true;
  const auto is_settled = [&](const StoredReference& stored) {
    const auto lease = std::bit_cast<Lease>(stored.reference);
    if (lease.client == volume.state.id ||
        has_reached(lease.acknowledged_count, list.announcement_count)) {
      return true;
    }
    const bool is_accepted = is_blocked && total_delay >= announcement.partial_delay &&
                             (lease.has_stale_pages == 0 || announcement.accepts_stale_pages) &&
                             has_reached(lease.partial_count, list.announcement_count);
    if (is_accepted) is_complete = false;
    return is_accepted;
  };
  BlockedLease own_state;
  std::vector<StoredReference> leases = co_await list_leases(volume, id, list.first_lease);
  Deadline deadline = volume.channel.make_deadline();
  bool has_progress = false;
  while (true) {
    is_blocked = announcement.blocks_acknowledgment && announcement.blocks_acknowledgment();
    std::erase_if(leases, is_settled);
    if (leases.empty()) co_return is_complete;
    if (announcement.should_wait && !announcement.should_wait(has_progress)) {
      co_return make_errno(EINTR, "wait for a lease was cancelled: inode_number={}", id.number);
    }
    for (size_t index = 0; total_delay >= kLivenessCheckDelay && index < leases.size(); ++index) {
      const uint64_t token = leases[index].reference.token;
      volume.state.tasks.start(token, release_if_abandoned(volume, leases[index]));
      volume.state.tasks.start(token ^ 1, revoke_if_unresponsive(volume, id, leases[index]));
    }
    if (is_blocked) {
      const bool has_cycle = std::ranges::any_of(leases, [](const StoredReference& stored) {
        return std::bit_cast<Lease>(stored.reference).is_blocked != 0;
      });
      co_await report_blocked_lease(volume, id, announcement, has_cycle, own_state);
    }
    const Duration delay = std::clamp(total_delay / 8, kMinPollDelay, kMaxPollDelay);
    total_delay += delay;
    co_await volume.durable_channel.sleep_for(delay);
    has_progress = co_await reread_leases(volume, leases, deadline);
    if (has_progress) deadline = volume.channel.make_deadline();
  }
}

Task<std::vector<PendingAnnouncement>> read_pending_announcements(
    Volume& volume, std::vector<StoredReference> leases) {
  std::vector<Range> ranges;
  for (const StoredReference& lease : leases) {
    ranges.push_back({lease.address, kStateBytes});
    ranges.push_back({lease.reference.inode + offsetof(Inode, leases), sizeof(LeaseList)});
  }
  const std::vector<Bytes> contents = co_await read_ranges(volume.durable_channel, ranges);
  std::vector<PendingAnnouncement> announcements(leases.size());
  for (size_t index = 0; index < leases.size(); ++index) {
    const auto current = parse_bytes<Lease>(contents[2 * index]);
    const uint32_t count = parse_bytes<LeaseList>(contents[2 * index + 1]).announcement_count;
    if (current.token != leases[index].reference.token) continue;
    const bool is_revoked = current.kind != StateKind::kLease;
    announcements[index] = {is_revoked || current.acknowledged_count != count, is_revoked, count};
  }
  co_return announcements;
}

Task<> renew_lease(Volume& volume, InodeId id, StoredReference lease) {
  if (!volume.state.inode_uses.contains(id.generation)) co_return kDone;
  for (Hold& hold : volume.state.inode_uses.at(id.generation).holds) {
    if (hold.token.get_value() == lease.reference.token) --hold.epoch;
  }
  co_return co_await update_holds(volume, id.generation);
}

Task<> acknowledge_announcement(Volume& volume, StoredReference lease,
                                uint32_t announcement_count) {
  return update_own_lease(volume, lease, [=](Transaction& transaction) {
    transaction.write({lease.address, offsetof(Lease, acknowledged_count)},
                      view_bytes(announcement_count));
    transaction.write({lease.address, offsetof(Lease, partial_count)},
                      view_bytes(announcement_count));
    transaction.write({lease.address, offsetof(Lease, is_blocked)}, view_bytes(uint8_t{0}));
  });
}

Task<> report_refresh_progress(Volume& volume, StoredReference lease) {
  return update_own_lease(volume, lease, [=](Transaction& transaction) {
    transaction.add({lease.address, offsetof(Lease, progress_count)}, 1);
  });
}

}  // namespace minitx::fs
