#include "fs/holds.h"

#include "fs/leases.h"
#include "fs/liveness.h"
#include "fs/references.h"
#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

constexpr uint32_t kMinDelayedAttemptIndex = 3;
constexpr uint32_t kMaxDelayExponent = 12;

bool has_current_hold(const ClientState& state, const InodeUse& use) {
  return !use.holds.empty() && use.holds.back().epoch == state.hold_epoch;
}

Task<Hold> add_hold(Transaction& transaction, InodeId id) {
  transaction.omit_fence();
  if (const uint32_t index = transaction.get_attempt_index();
      index >= kMinDelayedAttemptIndex && transaction.get_volume().state.takes_leases) {
    // Of the mounts that open one file at once, only one per commit can link its lease.
    Volume& volume = transaction.get_volume();
    co_await volume.channel.sleep_for(
        std::chrono::microseconds(volume.random() % (100U << std::min(index, kMaxDelayExponent))));
    volume.cache.erase(get_inode_address(id));
  }
  const Inode inode = co_await load_referable_inode(transaction, id);
  const ClientId client = co_await register_client(transaction.get_volume(), id.get_node_id());
  Hold hold = co_await create_hold(transaction, get_inode_address(id), client);
  co_await link_lease(transaction, id, inode, hold.stored);
  add_to_reference_count(transaction, id, 1);
  co_await transaction.commit();
  co_return hold;
}

Task<Hold> hold_unreferenced_inode(Transaction& transaction, InodeId id) {
  transaction.omit_fence();
  const Inode inode = co_await load_inode(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
  if (!inode.is_unlinked() || inode.reference_count > 0) {
    co_return make_errno(EBUSY, "inode has a name or is in use: number={}", id.number);
  }
  Hold hold = co_await create_hold(transaction, get_inode_address(id), ClientId());
  add_to_reference_count(transaction, id, 1);
  // Nobody may open it while it has this hold, because it may have lost some of its blocks.
  const uint64_t generation = make_generation(transaction.get_volume(), id.get_type());
  transaction.write(MINITX_INODE_FIELD(id, generation), view_bytes(generation | kUnlinkedFlag));
  co_await transaction.commit();
  co_return hold;
}

// If this fails, the hold is abandoned and a later repair releases it.
Task<> release_hold(Volume& volume, Hold hold) {
  const Result<> released = co_await release_reference(volume, hold.stored).capture();
  if (released.ok()) co_return kDone;
  request_repair(volume);
  co_return released.error();
}

// Decrements one of the counts of an InodeUse.
Task<> end_use(Volume& volume, InodeId inode, uint64_t InodeUse::*count, const char* description) {
  const auto use = volume.state.inode_uses.find(inode.generation);
  if (use == volume.state.inode_uses.end() || use->second.*count == 0) {
    co_return make_errno(EINVAL, "inode is not {}: number={}", description, inode.number);
  }
  if (--(use->second.*count) > 0) co_return kDone;
  co_return co_await update_holds(volume, inode.generation);
}

}  // namespace

InodeUse& get_inode_use(Volume& volume, InodeId inode) {
  InodeUse& use = volume.state.inode_uses[inode.generation];
  use.inode = inode;
  return use;
}

void attach_hold(Volume& volume, InodeUse& use, Hold hold) {
  use.holds.push_back(std::move(hold));
  volume.state.held_generations.insert(use.inode.generation);
  if (!has_current_hold(volume.state, use)) request_repair(volume);
}

Task<> update_holds(Volume& volume, uint64_t generation) {
  ClientState& state = volume.state;
  const KeyedMutex::Guard guard = co_await state.hold_mutex.acquire(generation);
  if (!state.inode_uses.contains(generation)) co_return kDone;
  InodeUse& use = state.inode_uses.at(generation);
  Error error;
  if (use.needs_hold() && !has_current_hold(state, use)) {
    const auto stage = [&](Transaction& transaction) { return add_hold(transaction, use.inode); };
    Result<Hold> hold = co_await run_transaction(volume, stage).capture();
    error = hold.error();
    if (hold.ok()) attach_hold(volume, use, *std::move(hold));
  }
  while (use.holds.size() > (use.needs_hold() ? 1 : 0)) {
    // Within one epoch the oldest stays, since another client may be waiting for that lease.
    const auto hold =
        use.holds.front().epoch == use.holds.back().epoch ? use.holds.end() - 1 : use.holds.begin();
    Task<> release = release_hold(volume, std::move(*hold));
    use.holds.erase(hold);
    const Result<> released = co_await release.capture();
    // With a hold that it needs, the caller has no use for this error.
    if (!released.ok() && !use.needs_hold()) error = released.error();
  }
  if (use.holds.empty()) state.held_generations.erase(generation);
  if (use.pin_count == 0 && use.open_count == 0) state.inode_uses.erase(generation);
  if (error.number != 0) co_return error;
  co_return kDone;
}

Task<> begin_open(Volume& volume, InodeId inode) {
  // Key 0 of the mutex is not an inode's.
  if (inode.get_type() == 0) co_return make_errno(ESTALE, "invalid inode: number={}", inode.number);
  ++get_inode_use(volume, inode).open_count;
  const Result<> updated = co_await update_holds(volume, inode.generation).capture();
  if (updated.ok()) co_return kDone;
  (void)co_await end_open(volume, inode).capture();
  co_return updated.error();
}

Task<> end_open(Volume& volume, InodeId inode) {
  return end_use(volume, inode, &InodeUse::open_count, "open");
}

Task<> end_pin(Volume& volume, InodeId inode) {
  return end_use(volume, inode, &InodeUse::pin_count, "pinned");
}

Task<> finish_removal(Volume& volume, InodeId inode, Hold hold) {
  if (hold.stored.reference.client == ClientId()) {
    co_return co_await release_hold(volume, std::move(hold));
  }
  InodeUse& use = get_inode_use(volume, inode);
  use.is_unlinked = true;
  attach_hold(volume, use, std::move(hold));
  co_return co_await update_holds(volume, inode.generation);
}

Task<> reclaim_inode(Volume& volume, InodeId inode) {
  const auto stage = [=](Transaction& transaction) {
    return hold_unreferenced_inode(transaction, inode);
  };
  Hold hold = co_await run_transaction(volume, stage);
  co_return co_await release_hold(volume, std::move(hold));
}

}  // namespace minitx::fs
