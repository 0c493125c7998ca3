#include "fs/references.h"

#include <absl/container/flat_hash_set.h>

#include "fs/external_files.h"
#include "fs/gap_map.h"
#include "fs/write_denial.h"
#include "fs/xattrs.h"

namespace minitx::fs {
namespace {

constexpr uint32_t kMaxWatchedGuessCount = 12;
constexpr uint32_t kMaxNearbyGuessCount = 4;

void expect_reference_count(Transaction& transaction, InodeId id, const Inode& inode) {
  transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
}

Error make_invalid_reference_error(Address address) {
  return make_errno(EIO, "invalid state record: address={:#x}", address);
}

// Frees blocks or extents, and returns whether none remains.
Task<bool> free_contents(Transaction& transaction, InodeId id, const Inode& inode) {
  if (id.is_external()) {
    const ByteRange range = {0, kMaxExternalBytes};
    const auto stop_offset = co_await free_extent_range(transaction, id, inode, range);
    co_return !stop_offset;
  }
  BlockMap map(transaction, id, inode);
  const auto stop_index = co_await map.free_range(0, kEndBlockIndex);
  if (stop_index) map.write_block_count();
  co_return !stop_index;
}

// For a transaction that removes the reference at `address`, which may be the inode's last one.
void free_gap_map_on_commit(Transaction& transaction, InodeId id, const Inode& inode,
                            Address address) {
  if (id.get_type() != S_IFREG || id.is_external()) return;
  if (inode.pointers.back() != 0) {
    transaction.start_on_commit(address, free_unused_gap_map(transaction.get_volume(), id));
  } else {
    transaction.expect(MINITX_INODE_FIELD(id, pointers).get_element(inode.pointers.size() - 1),
                       view_bytes(inode.pointers.back()));
  }
}

// Returns false if the hold remains, because the inode has more blocks to free.
Task<bool> remove_hold(Transaction& transaction, const StoredReference& hold, InodeId id,
                       const Inode& inode) {
  if (inode.is_unlinked()) expect_reference_count(transaction, id, inode);
  if (inode.is_unlinked() && inode.reference_count == 1) {
    const bool is_freed = co_await free_inode(transaction, id, inode);
    if (!is_freed) co_return false;
  } else {
    add_to_reference_count(transaction, id, -1);
    count_removed_hold(transaction, id, hold.reference.kind);
    free_gap_map_on_commit(transaction, id, inode, hold.address);
  }
  free_state_record(transaction, hold.address);
  co_return true;
}

Task<> remove_locks(Transaction& transaction, const Reference& owner, InodeId id,
                    const Inode& inode) {
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  std::vector<StoredReference> kept = locks;
  std::erase_if(kept, [&](const auto& lock) { return lock.reference.has_same_owner(owner); });
  const std::vector<Reference> added;
  co_return co_await store_locks(transaction, id, inode, locks, std::move(kept), added);
}

// Returns whether the reference is gone. See release_reference for `found_generation`.
Task<bool> remove_reference(Transaction& transaction, const StoredReference& stored,
                            uint64_t* found_generation = nullptr) {
  transaction.omit_fence();
  bool is_removed = true;
  uint64_t generation = 0;
  const Reference current = co_await load_reference(transaction, stored.address);
  if (current.has_same_owner(stored.reference)) {
    const Inode inode = co_await load_referenced_inode(transaction, stored);
    const InodeId id = make_inode_id(current.inode, inode.generation);
    generation = id.generation;
    if (current.is_lock()) {
      co_await remove_locks(transaction, current, id, inode);
    } else {
      const StoredReference hold = {stored.address, current};
      is_removed = co_await remove_hold(transaction, hold, id, inode);
    }
  }
  co_await transaction.commit();
  if (found_generation != nullptr && *found_generation == 0) *found_generation = generation;
  co_return is_removed;
}

Task<bool> remove_replaced_hold(Transaction& transaction, const StoredReference& hold,
                                const StoredReference& replacement) {
  transaction.omit_fence();
  // A rollback would restore a hold that this client has abandoned, without its replacement.
  transaction.require_durable_result();
  const Reference current = co_await load_reference(transaction, replacement.address);
  if (current.has_same_owner(replacement.reference))
    co_return co_await remove_reference(transaction, hold);
  co_await transaction.commit();
  co_return false;
}

// Returns the addresses of the `locks` that are not in their subsequence `kept`.
std::vector<Address> list_removed_locks(const std::vector<StoredReference>& locks,
                                        const std::vector<StoredReference>& kept) {
  std::vector<Address> addresses;
  auto next_kept = kept.begin();
  for (const StoredReference& lock : locks) {
    if (next_kept != kept.end() && next_kept->address == lock.address) {
      ++next_kept;
    } else {
      addresses.push_back(lock.address);
    }
  }
  return addresses;
}

// Links the records of `kept` to each other, and returns the index of the first.
LockIndex link_locks(Transaction& transaction, const std::vector<StoredReference>& kept) {
  LockIndex next_index = 0;
  for (auto lock = kept.rbegin(); lock != kept.rend(); ++lock) {
    if (lock->reference.next_lock != next_index) {
      transaction.write({lock->address, offsetof(Reference, next_lock)}, view_bytes(next_index));
    }
    next_index = get_lock_index(lock->address);
  }
  return next_index;
}

// Prefers the group of an `inode` that mounts use, because announce_change searches it first.
Task<Address> claim_reference_record(Transaction& transaction, Address inode) {
  Volume& volume = transaction.get_volume();
  if ((volume.state.accepts_change_notices || transaction.get_history().is_open_on_mount) &&
      transaction.get_history().lost_claim_count < kMaxNearbyGuessCount) {
    volume.free_space.add_random_unit(Table::kStates, get_containing_group(inode));
  }
  return claim_state_record(transaction, get_node_id(inode));
}

}  // namespace

Task<Address> claim_state_record(Transaction& transaction, NodeId node_id) {
  const Result<Address> address = co_await transaction.claim(Table::kStates, node_id).capture();
  if (address.ok()) co_return *address;
  if (address.error().number != ENOSPC) co_return address.error();
  Volume& volume = transaction.get_volume();
  co_return make_errno(
      ENFILE, "too many open files and locks: node_id={} limit={}", node_id,
      volume.channel.get_group_count(node_id) * volume.geometry[Table::kStates].unit_count);
}

Task<Address> claim_watched_record(Transaction& transaction, NodeId node_id) {
  Volume& volume = transaction.get_volume();
  if (volume.groups.has_new_groups(node_id))
    co_await volume.groups.adopt_groups(node_id, transaction.get_deadline());
  if (volume.groups.get_group_count(node_id) > kWatchedGroupCount &&
      transaction.get_history().lost_claim_count < kMaxWatchedGuessCount) {
    volume.free_space.add_random_unit(
        Table::kStates, get_group_address(node_id, volume.random() % kWatchedGroupCount));
  }
  co_return co_await claim_state_record(transaction, node_id);
}

void free_state_record(Transaction& transaction, Address address) {
  transaction.write_uncached(address, view_bytes(Reference()));
  transaction.evict_on_commit(address);
  transaction.release(Table::kStates, address);
}

Token make_token(Volume& volume) { return {volume.state.tokens, volume.random() | 1}; }

Task<Reference> load_reference(Transaction& transaction, Address address) {
  if (!transaction.is_valid_address(Table::kStates, address)) {
    co_return make_invalid_reference_error(address);
  }
  const ByteView bytes = co_await transaction.load(address, kStateBytes);
  const auto reference = parse_bytes<Reference>(bytes);
  transaction.expect({address},
                     reference.accepts_notices() ? bytes.substr(0, kConstantHoldBytes) : bytes);
  co_return reference;
}

Task<Inode> load_referenced_inode(Transaction& transaction, const StoredReference& stored) {
  const Address address = stored.reference.inode;
  if (!transaction.is_valid_address(Table::kInodes, address)) {
    co_return make_invalid_reference_error(stored.address);
  }
  const ByteView bytes = co_await transaction.load(address, sizeof(Inode));
  const auto inode = parse_bytes<Inode>(bytes);
  transaction.expect_identity({address, offsetof(Inode, generation)}, view_bytes(inode.generation));
  if (inode.generation == 0) co_return make_invalid_reference_error(stored.address);
  co_return inode;
}

Task<Inode> load_referable_inode(Transaction& transaction, InodeId id) {
  const Inode inode = co_await load_inode(transaction, id);
  if ((inode.flags & kMountFlag) != 0) transaction.get_history().is_open_on_mount = true;
  if (inode.is_unlinked()) {
    expect_reference_count(transaction, id, inode);
    // Only format version 1 has such inodes, which may have lost some of their blocks.
    if (inode.reference_count == 0) {
      co_return make_errno(ESTALE, "inode is removed: number={}", id.number);
    }
  }
  co_return inode;
}

Task<Hold> create_hold(Transaction& transaction, Address inode, ClientId client, StateKind kind,
                       uint32_t applied_update_count, uint32_t exact_update_count) {
  Volume& volume = transaction.get_volume();
  // This precedes the wait, during which `client` can expire.
  const uint64_t epoch = volume.state.hold_epoch;
  const bool has_client = client != ClientId();
  Task<Address> claim = has_client ? claim_reference_record(transaction, inode)
                                   : claim_watched_record(transaction, get_node_id(inode));
  const Address address = co_await claim;
  Token token = make_token(volume);
  const Reference reference = {.client = client,
                               .kind = kind,
                               .is_exclusive = has_client && volume.state.accepts_change_notices,
                               .token = token.get_value(),
                               .inode = inode,
                               .last_offset = applied_update_count,
                               .lock_version = exact_update_count};
  transaction.create(address, view_bytes(reference));
  co_return Hold{{address, reference}, std::move(token), epoch};
}

void add_to_reference_count(Transaction& transaction, InodeId id, int64_t delta) {
  static_assert(offsetof(Inode, reference_count) == offsetof(Inode, link_count) + 4);
  transaction.add(MINITX_INODE_FIELD(id, link_count), delta * (int64_t{1} << 32));
}

Task<std::vector<StoredReference>> load_locks(Transaction& transaction, InodeId id,
                                              const Inode& inode) {
  transaction.expect(MINITX_INODE_FIELD(id, first_lock), view_bytes(inode.first_lock));
  std::vector<StoredReference> locks;
  absl::flat_hash_set<LockIndex> visited;
  for (LockIndex index = inode.first_lock; index != 0; index = locks.back().reference.next_lock) {
    const Address address = get_lock_address(id.get_node_id(), index);
    const Reference lock = co_await load_reference(transaction, address);
    if (!lock.is_lock() || lock.inode != get_inode_address(id) || !visited.insert(index).second) {
      co_return make_invalid_reference_error(address);
    }
    locks.push_back({address, lock});
  }
  co_return locks;
}

Task<> store_locks(Transaction& transaction, InodeId id, const Inode& inode,
                   const std::vector<StoredReference>& locks, std::vector<StoredReference> kept,
                   const std::vector<Reference>& added) {
  if (kept.size() + added.size() > kMaxLocksPerInode) {
    co_return make_errno(ENOLCK, "too many locks: inode_number={} limit={}", id.number,
                         kMaxLocksPerInode);
  }
  std::vector<Address> removed = list_removed_locks(locks, kept);
  int64_t count_change = std::ssize(added) - std::ssize(removed);
  LockIndex first_index = link_locks(transaction, kept);
  for (Reference lock : added) {
    if (removed.empty()) {
      const auto claimed =
          co_await claim_reference_record(transaction, get_inode_address(id)).capture();
      if (claimed.error().number == ENFILE) co_return Error{ENOLCK, claimed.error().message};
      if (!claimed.ok()) co_return claimed.error();
      removed.push_back(*claimed);
    }
    lock.next_lock = std::exchange(first_index, get_lock_index(removed.back()));
    transaction.create(removed.back(), view_bytes(lock));
    removed.pop_back();
  }
  if (first_index != inode.first_lock) {
    transaction.write(MINITX_INODE_FIELD(id, first_lock), view_bytes(first_index));
  }
  if (inode.is_unlinked()) expect_reference_count(transaction, id, inode);
  if (inode.is_unlinked() && !removed.empty() && inode.reference_count + count_change == 0) {
    // Freeing the inode can take several minitransactions, so its last reference becomes a hold.
    Volume& volume = transaction.get_volume();
    const Reference hold = {
        .kind = StateKind::kHold, .token = volume.random() | 1, .inode = get_inode_address(id)};
    transaction.create(removed.back(), view_bytes(hold));
    transaction.start_on_commit(removed.back(), release_reference(volume, {removed.back(), hold}));
    removed.pop_back();
    ++count_change;
  } else if (!removed.empty() && first_index == 0) {
    free_gap_map_on_commit(transaction, id, inode, removed.back());
  }
  for (const Address address : removed) free_state_record(transaction, address);
  add_to_reference_count(transaction, id, count_change);
  co_return kDone;
}

Task<bool> free_inode(Transaction& transaction, InodeId id, const Inode& inode) {
  transaction.expect(MINITX_INODE_FIELD(id, block_count), view_bytes(inode.block_count));
  if (inode.block_count > 0 || id.is_external()) {
    const bool is_empty = co_await free_contents(transaction, id, inode);
    if (!is_empty) {
      // The old id must not show the freed blocks as holes.
      const uint64_t generation = make_unlinked_generation(transaction.get_volume(), id);
      transaction.write(MINITX_INODE_FIELD(id, generation), view_bytes(generation));
      co_return false;
    }
  }
  co_await free_xattrs(transaction, id, inode);
  transaction.write_uncached(MINITX_INODE_FIELD(id, generation).get_address(),
                             view_bytes(uint64_t{0}));
  transaction.evict_on_commit(get_inode_address(id));
  transaction.release(Table::kInodes, get_inode_address(id));
  co_return true;
}

Task<> release_reference(Volume& volume, StoredReference stored, std::optional<Deadline> deadline,
                         uint64_t* found_generation) {
  const auto stage = [=](Transaction& transaction) {
    return remove_reference(transaction, stored, found_generation);
  };
  return run_until_complete(volume, stage, deadline);
}

Task<bool> release_replaced_hold(Volume& volume, StoredReference hold, StoredReference replacement,
                                 Deadline deadline) {
  const auto stage = [=](Transaction& transaction) {
    return remove_replaced_hold(transaction, hold, replacement);
  };
  return run_transaction(volume, stage, deadline);
}

}  // namespace minitx::fs
