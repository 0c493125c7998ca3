#include "fs/holds.h"

#include "fs/contents.h"
#include "fs/directory.h"
#include "fs/liveness.h"
#include "fs/references.h"
#include "fs/sweeper.h"
#include "fs/write_denial.h"

namespace minitx::fs {
namespace {

// An open whose options the transaction that adds its hold can check.
struct CheckedOpen {
  OpenOptions options;
  std::optional<Attributes> attributes;  // Set once the options are checked.
};

// Returns the first hold of the current epoch and of `kind`, or the end.
auto find_current_hold(const ClientState& state, InodeUse& use, StateKind kind) {
  return std::ranges::find_if(use.holds, [&](const Hold& hold) {
    return hold.epoch == state.hold_epoch && hold.stored.reference.kind == kind;
  });
}

Task<> expect_name(Transaction& transaction, InodeId id, const EntryName& entry) {
  const Result<Probe> probe =
      co_await probe_name(transaction, entry.directory, entry.name).capture();
  if (!probe.ok() && probe.error().number != ENOENT) co_return probe.error();
  if (probe.ok() && probe->target == id) co_return kDone;
  co_return make_errno(ESTALE, "inode_number={} no longer has name=\"{}\"", id.number, entry.name);
}

Task<> commit_open(Transaction& transaction, InodeId id, CheckedOpen& open) {
  if (open.options.expected_name)
    co_await expect_name(transaction, id, *open.options.expected_name);
  const Inode current = co_await commit_and_read_inode(transaction, id);
  open.attributes = make_attributes(get_inode_address(id), current);
  co_return kDone;
}

Task<> check_nested_open(Transaction& transaction, InodeId id, CheckedOpen& open) {
  transaction.omit_fence();
  co_await load_inode(transaction, id);
  co_return co_await commit_open(transaction, id, open);
}

// `open` may be null.
Task<Hold> add_hold(Transaction& transaction, const InodeUse& use, StateKind kind,
                    CheckedOpen* open) {
  const InodeId id = use.inode;
  transaction.omit_fence();
  const Inode inode = co_await load_referable_inode(transaction, id);
  co_await count_added_hold(transaction, id, inode, kind);
  if (transaction.get_volume().state.accepts_change_notices) {
    // This can clear kLockWaiterFlag once, which is only a hint.
    const Field flags = MINITX_INODE_FIELD(id, flags);
    if ((inode.flags & kMountFlag) == 0) transaction.write(flags, view_bytes(kMountFlag));
  }
  const ClientId client = co_await register_client(transaction.get_volume(), id.get_node_id(),
                                                   transaction.get_deadline());
  Hold hold = co_await create_hold(transaction, get_inode_address(id), client, kind,
                                   use.applied_update_count, use.exact_update_count);
  add_to_reference_count(transaction, id, 1);
  if (open != nullptr) {
    co_await commit_open(transaction, id, *open);
  } else {
    co_await transaction.commit();
  }
  co_return hold;
}

Task<Hold> hold_unreferenced_inode(Transaction& transaction, InodeId id) {
  transaction.omit_fence();
  // The end of the migration from format version 1 relies on this hold.
  transaction.require_durable_result();
  const Inode inode = co_await load_inode(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
  if (!inode.is_unlinked() || inode.reference_count > 0) {
    co_return make_errno(EBUSY, "inode has a name or is in use: number={}", id.number);
  }
  Hold hold = co_await create_hold(transaction, get_inode_address(id), ClientId());
  add_to_reference_count(transaction, id, 1);
  // Nobody may open it while it has this hold, because it may have lost some of its blocks.
  const uint64_t generation = make_unlinked_generation(transaction.get_volume(), id);
  transaction.write(MINITX_INODE_FIELD(id, generation), view_bytes(generation));
  co_await transaction.commit();
  co_return hold;
}

// If this fails, the hold is abandoned and a later repair releases it.
Task<> release_hold(Volume& volume, Hold hold, std::optional<Deadline> deadline = std::nullopt,
                    uint64_t* found_generation = nullptr) {
  const Result<> released =
      co_await release_reference(volume, hold.stored, deadline, found_generation).capture();
  if (released.ok()) co_return kDone;
  request_repair(volume);
  co_return released.error();
}

// Does nothing if `use` has a current hold of `kind`, or needs none.
Task<> ensure_hold(Volume& volume, InodeUse& use, StateKind kind, CheckedOpen* open,
                   Deadline deadline) {
  if (!use.needs_hold() || find_current_hold(volume.state, use, kind) != use.holds.end())
    co_return kDone;
  const auto stage = [&](Transaction& transaction) {
    return add_hold(transaction, use, kind, open);
  };
  Hold hold = co_await run_transaction(volume, stage, deadline);
  attach_hold(volume, use, std::move(hold));
  co_return kDone;
}

// Releases one of several holds, in favor of the current hold of `kind`, or else the newest.
// Returns false if all remain, until a repair.
Task<bool> drop_surplus_hold(Volume& volume, InodeUse& use, StateKind kind, Deadline deadline) {
  const auto kept = std::min(find_current_hold(volume.state, use, kind), use.holds.end() - 1);
  const StoredReference replacement = kept->stored;
  const StoredReference surplus = use.holds[kept == use.holds.begin() ? 1 : 0].stored;
  const Result<bool> released =
      co_await release_replaced_hold(volume, surplus, replacement, deadline).capture();
  if (!released.ok() || !*released) request_repair(volume);
  if (released.error().number == ETIMEDOUT || released.error().number == EINPROGRESS)
    co_return false;
  const Reference& dropped = (released.ok() && !*released ? replacement : surplus).reference;
  std::erase_if(use.holds,
                [&](const Hold& hold) { return hold.stored.reference.has_same_owner(dropped); });
  co_return true;
}

// Like update_holds. If it adds a hold and `open` is not null, it also checks that open.
Task<> update_holds_for_open(Volume& volume, uint64_t generation, CheckedOpen* open,
                             Deadline deadline, uint64_t* found_generation = nullptr) {
  ClientState& state = volume.state;
  const KeyedMutex::Guard guard = co_await state.hold_mutex.acquire(generation);
  if (!state.inode_uses.contains(generation)) co_return kDone;
  InodeUse& use = state.inode_uses.at(generation);
  StateKind kind = use.get_hold_kind();
  Result<> held = co_await ensure_hold(volume, use, kind, open, deadline).capture();
  if (held.error().number == ETXTBSY &&
      (open == nullptr || get_hold_kind(open->options.access) != kind)) {
    // The denial concerns another open, which fails by itself or has lost its hold in an expiry.
    kind = StateKind::kHold;
    held = co_await ensure_hold(volume, use, kind, open, deadline).capture();
  }
  Error error = held.error();
  while (use.holds.size() > (use.needs_hold() ? 1 : 0)) {
    if (use.needs_hold()) {
      // With a hold that it needs, the caller has no use for an error.
      const bool has_fewer_holds = co_await drop_surplus_hold(volume, use, kind, deadline);
      if (!has_fewer_holds && use.needs_hold()) break;
      continue;
    }
    Task<> release = release_hold(volume, std::move(use.holds.front()), deadline, found_generation);
    use.holds.erase(use.holds.begin());
    const Result<> released = co_await release.capture();
    if (!released.ok() && !use.needs_hold()) error = released.error();
  }
  if (use.holds.empty()) state.held_generations.erase(generation);
  if (use.pin_count == 0 && !use.is_open()) state.inode_uses.erase(generation);
  if (error.number != 0) co_return error;
  co_return kDone;
}

// Decrements one of the counts of an InodeUse. If the inode then needs no hold, see
// release_reference for `found_generation`.
Task<> end_use(Volume& volume, InodeId inode, uint64_t InodeUse::*count,
               std::optional<Deadline> deadline = std::nullopt,
               uint64_t* found_generation = nullptr) {
  const auto use = volume.state.inode_uses.find(inode.generation);
  if (use == volume.state.inode_uses.end() || use->second.*count == 0) {
    co_return make_errno(EINVAL, "inode is not {}: number={}",
                         count == &InodeUse::pin_count ? "pinned" : "open", inode.number);
  }
  if (--(use->second.*count) > 0) co_return kDone;
  if (!deadline) deadline = volume.channel.make_deadline();
  const Result<> updated =
      co_await update_holds_for_open(volume, inode.generation, nullptr, *deadline, found_generation)
          .capture();
  if (updated.ok()) co_return kDone;
  // A hold that could not be replaced by a plain one would keep causing ETXTBSY.
  if (count == &InodeUse::execution_count || count == &InodeUse::writer_count)
    request_repair(volume);
  co_return updated.error();
}

// `open` may be null.
Task<> count_open(Volume& volume, InodeId inode, CheckedOpen* open) {
  const Deadline deadline = volume.channel.make_deadline();
  if (inode.get_type() == 0) co_return make_errno(ESTALE, "invalid inode: number={}", inode.number);
  // A nested open must not rely on a hold of such a record either.
  if (volume.state.has_overdue_record() && volume.state.held_generations.contains(inode.generation))
    co_await replace_overdue_record(volume, inode.get_node_id(), deadline);
  const OpenAccess access = open != nullptr ? open->options.access : OpenAccess::kRead;
  InodeUse& use = get_inode_use(volume, inode);
  if (get_execution_weight(use.get_hold_kind()) * get_execution_weight(get_hold_kind(access)) < 0) {
    co_return make_errno(
        ETXTBSY, "file is busy on this client: inode_number={} execution_count={} writer_count={}",
        inode.number, use.execution_count, use.writer_count);
  }
  ++(use.*get_open_count_member(access));
  Result<> opened =
      co_await update_holds_for_open(volume, inode.generation, open, deadline).capture();
  if (opened.ok() && open != nullptr && !open->attributes) {
    const auto stage = [=](Transaction& transaction) {
      return check_nested_open(transaction, inode, *open);
    };
    opened = co_await run_transaction(volume, stage, deadline).capture();
  }
  if (opened.ok()) co_return kDone;
  Task<> close = end_use(volume, inode, get_open_count_member(access), deadline);
  if (Deadline::clock::now() < deadline && opened.error().number != ETIMEDOUT) {
    (void)co_await close.capture();
  } else {
    // The close queues behind later opens, which can each wait for the same node.
    volume.state.tasks.start(volume.random() | kMinNonce, std::move(close));
  }
  co_return opened.error();
}

}  // namespace

StateKind get_hold_kind(OpenAccess access) {
  if (access == OpenAccess::kWrite) return StateKind::kWriteHold;
  return access == OpenAccess::kDenyWrite ? StateKind::kExecutionHold : StateKind::kHold;
}

uint64_t InodeUse::*get_open_count_member(OpenAccess access) {
  if (access == OpenAccess::kWrite) return &InodeUse::writer_count;
  return access == OpenAccess::kDenyWrite ? &InodeUse::execution_count : &InodeUse::open_count;
}

InodeUse& get_inode_use(Volume& volume, InodeId inode) {
  InodeUse& use = volume.state.inode_uses[inode.generation];
  use.inode = inode;
  return use;
}

void attach_hold(Volume& volume, InodeUse& use, Hold hold) {
  use.holds.push_back(std::move(hold));
  volume.state.held_generations.insert(use.inode.generation);
  if (use.holds.back().epoch != volume.state.hold_epoch) request_repair(volume);
}

Task<> update_holds(Volume& volume, uint64_t generation) {
  return update_holds_for_open(volume, generation, nullptr, volume.channel.make_deadline());
}

Task<> begin_open(Volume& volume, InodeId inode) { return count_open(volume, inode, nullptr); }

Task<Attributes> begin_checked_open(Volume& volume, InodeId inode, OpenOptions options) {
  if (get_hold_kind(options.access) != StateKind::kHold && inode.get_type() != S_IFREG) {
    co_return make_errno(EACCES, "cannot write or execute inode_number={} of type={:#o}",
                         inode.number, inode.get_type());
  }
  // Otherwise O_TRUNC would free the extents, and the first write would then fail.
  if (inode.is_external() && options.access != OpenAccess::kRead)
    co_return make_external_file_error(inode);
  CheckedOpen open = {std::move(options)};
  co_await count_open(volume, inode, &open);
  co_return *open.attributes;
}

Task<> end_open(Volume& volume, InodeId inode, OpenAccess access) {
  return end_use(volume, inode, get_open_count_member(access));
}

Task<> end_external_open(Volume& volume, InodeId inode) {
  const Deadline deadline = volume.channel.make_deadline();
  const auto stage = [=](Transaction& transaction) {
    transaction.omit_fence();
    return read_attributes(transaction, inode);
  };
  const auto use = volume.state.inode_uses.find(inode.generation);
  // The last close learns the generation from the release of its hold. The hold itself proves
  // nothing, because it stays while another client frees the file. Any other close reads the inode
  // while its own open still counts.
  const bool is_nested = use != volume.state.inode_uses.end() && use->second.open_count > 1;
  Result<Attributes> attributes = Attributes();
  if (is_nested) attributes = co_await run_transaction(volume, stage, deadline).capture();
  uint64_t found_generation = 0;
  co_await end_use(volume, inode, &InodeUse::open_count, deadline, &found_generation);
  if (!is_nested && found_generation != inode.generation) co_await run_transaction(volume, stage);
  if (!attributes.ok()) co_return attributes.error();
  co_return kDone;
}

Task<> end_pin(Volume& volume, InodeId inode) {
  return end_use(volume, inode, &InodeUse::pin_count);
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
