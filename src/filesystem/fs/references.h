// References, inside a transaction. See state_format.h.
#pragma once

#include <vector>

#include "fs/inodes.h"

namespace minitx::fs {

inline constexpr size_t kMaxLocksPerInode = 4096;

// Fails with ENFILE if the node has no free record.
Task<Address> claim_state_record(Transaction& transaction, NodeId node_id);
// Like claim_state_record, and prefers the node's first kWatchedGroupCount groups.
Task<Address> claim_watched_record(Transaction& transaction, NodeId node_id);
void free_state_record(Transaction& transaction, Address address);
Token make_token(Volume& volume);

// Returns and expects the record. Fails with EIO if `address` is not that of a state record.
Task<Reference> load_reference(Transaction& transaction, Address address);
// Returns the inode of a reference. Its generation changes while it is being freed.
Task<Inode> load_referenced_inode(Transaction& transaction, const StoredReference& stored);

// Like load_inode, and expects that the inode can take another reference.
Task<Inode> load_referable_inode(Transaction& transaction, InodeId id);
// Stores a hold on the inode at `inode`. The caller counts it in Inode::reference_count.
Task<Hold> create_hold(Transaction& transaction, Address inode, ClientId client,
                       StateKind kind = StateKind::kHold, uint32_t applied_update_count = 0,
                       uint32_t exact_update_count = 0);
void add_to_reference_count(Transaction& transaction, InodeId id, int64_t delta);

// Returns and expects the list of locks. `inode` comes from load_inode.
Task<std::vector<StoredReference>> load_locks(Transaction& transaction, InodeId id,
                                              const Inode& inode);
// Changes that list to `kept`, which is a subsequence of it, plus `added`. Fails with ENOLCK.
Task<> store_locks(Transaction& transaction, InodeId id, const Inode& inode,
                   const std::vector<StoredReference>& locks, std::vector<StoredReference> kept,
                   const std::vector<Reference>& added);

// Frees blocks or extents, and the inode if none remains. Returns whether it freed the inode. If
// not, the inode gets a new generation, and needs a hold.
Task<bool> free_inode(Transaction& transaction, InodeId id, const Inode& inode);

// Removes a hold, or all locks of one owner, unless that has happened. Frees the inode if it has no
// name and no other reference. If it finds the reference, and `found_generation` points to 0, it
// stores the InodeId::generation that the inode had before this call.
Task<> release_reference(Volume& volume, StoredReference stored,
                         std::optional<Deadline> deadline = std::nullopt,
                         uint64_t* found_generation = nullptr);
// Like release_reference, but durable, and only while `replacement`, another hold on the inode,
// exists. Returns false if it does not, for example after a rollback.
Task<bool> release_replaced_hold(Volume& volume, StoredReference hold, StoredReference replacement,
                                 Deadline deadline);

}  // namespace minitx::fs
