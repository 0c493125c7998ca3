// Leases: a change of a file's data or size returns only after every other mount that has the file
// open has refreshed its kernel's pages and size, which the kernel uses without a request.
//
// Each hold of a mount on a regular file is a lease. A client whose change finds another client's
// lease announces the change after the commit, by raising a count in the inode. It then waits until
// each earlier lease has acknowledged that count or is gone. A mount polls the counts of its
// leases, and reads the file's attributes after it has taken one. A lease ends with its client's
// expiry, or is revoked if it alone stays unacknowledged for that timeout.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "fs/inodes.h"

namespace minitx::fs {

// Turns the result of create_hold into a lease, if it has to be one, and updates the list in
// `inode`. Returns whether it did. This suffices for an inode that the transaction creates.
bool make_lease(Transaction& transaction, Inode& inode, StoredReference& hold);
// Like make_lease, for a stored inode that comes from load_inode.
Task<> link_lease(Transaction& transaction, InodeId id, Inode inode, StoredReference& hold);
// Does nothing unless `hold`, which comes from load_reference, is a lease.
Task<> unlink_lease(Transaction& transaction, InodeId id, Reference hold);
// Returns this client's lease of the file.
std::optional<StoredReference> find_own_lease(const Volume& volume, InodeId id);
// Returns and expects whether `lease` is still stored.
Task<bool> is_lease_stored(Transaction& transaction, StoredReference lease);

// Commits a change of the data or size, and announces it. A client that takes leases only counts it
// in InodeUse::change_count, because it must not wait in each kind of request.
Task<TransactionResult> commit_data_change(Transaction& transaction, InodeId id);

enum class PageState : uint8_t {
  kSafe,     // No store into a stale page can be lost without an error.
  kPending,  // A later attempt will achieve that.
  kStale
};

// Each function may be empty.
struct Announcement {
  // Precedes each further poll, and returns false to end the wait with EINTR.
  std::function<bool(bool has_progress)> should_wait;
  // Returns whether this client's own acknowledgment has to wait for the end of this wait. The wait
  // then keeps the client's lease from being revoked. Two such clients would wait for each other,
  // so they, and only they, accept a partial acknowledgment.
  std::function<bool()> blocks_acknowledgment;
  // Precedes a partial acknowledgment.
  std::function<Task<PageState>()> block_stale_pages;
  // Must be set if that function can return PageState::kStale.
  bool accepts_stale_pages = false;
  // The wait accepts no partial acknowledgment for this long, so that the other client goes first.
  Duration partial_delay = Duration::zero();
};
// Returns false if it has accepted a partial acknowledgment. Fails with ETIMEDOUT if a lease shows
// no progress for FileSystemOptions::timeout.
Task<bool> announce_change(Volume& volume, InodeId id, const Announcement& announcement);

struct PendingAnnouncement {
  bool needs_refresh = false;
  // After the refresh, the lease needs renew_lease, and not an acknowledgment of `count`.
  bool is_revoked = false;
  uint32_t count = 0;
};
// Returns one element for each of this client's `leases`.
Task<std::vector<PendingAnnouncement>> read_pending_announcements(
    Volume& volume, std::vector<StoredReference> leases);
Task<> acknowledge_announcement(Volume& volume, StoredReference lease, uint32_t announcement_count);
// Replaces a revoked lease. Changes before the new one have no announcement.
Task<> renew_lease(Volume& volume, InodeId id, StoredReference lease);
// Restarts the timeouts of the clients that wait for `lease`.
Task<> report_refresh_progress(Volume& volume, StoredReference lease);

}  // namespace minitx::fs
