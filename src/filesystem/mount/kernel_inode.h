// What the mount knows of the kernel's copy of one node's attributes and pages.
//
// The kernel applies the attributes of a reply after an unknown delay, and discards them if its
// copy has changed since the request began. The exception is a "forced" reply, that to
// FUSE_SETATTR: the kernel always applies it, and before it releases the inode lock.
#pragma once

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>

#include "minitx/fs/types.h"

namespace minitx::mount {

struct KernelInode {
  static constexpr uint64_t kNoOffset = UINT64_MAX;
  static constexpr uint64_t kMinPageBytes = 4096;
  static constexpr size_t kMaxListedSizeCount = 32;

  // Returns whether the kernel may have a size or permissions that the file no longer has.
  bool is_outdated() const { return applied_reply_count < correcting_reply_count; }
  bool needs_reload() const { return applied_reply_count < requested_reply_count; }
  bool has_unapplied_reply() const { return applied_reply_count < forced_reply_count; }
  // Returns a bound of the kernel's size that also holds before the end of the inode lock.
  uint64_t get_size_limit() const { return std::max(max_size, unapplied_size); }
  // Returns whether `offset` can be the size that the kernel has used for an append.
  bool may_be_size(uint64_t offset) const { return min_size <= offset && offset <= max_size; }
  // Like may_be_size, but false for most values between the sizes that the kernel has had. A page
  // fill beyond the end of the file lowers its size to a page boundary.
  bool may_be_exact_size(uint64_t size) const {
    return may_be_size(size) && (has_unlisted_sizes || size % kMinPageBytes == 0 ||
                                 absl::c_linear_search(listed_sizes, size));
  }

  // Call with each size that the kernel can get, once the bounds include it.
  void list_size(uint64_t size) {
    if (min_size == max_size) {
      listed_sizes = {min_size};
      has_unlisted_sizes = false;
    }
    if (may_be_exact_size(size)) return;
    const auto is_obsolete = [this](uint64_t listed_size) { return !may_be_size(listed_size); };
    listed_sizes.erase(std::remove_if(listed_sizes.begin(), listed_sizes.end(), is_obsolete),
                       listed_sizes.end());
    if (may_be_size(size)) listed_sizes.push_back(size);
    has_unlisted_sizes |= listed_sizes.size() >= kMaxListedSizeCount;
  }

  void reset_attributes(const fs::Attributes& current) {
    attributes = current;
    min_size = max_size = current.size;
    list_size(current.size);
  }
  void request_reload() { requested_reply_count = forced_reply_count + 1; }
  void cancel_reload() { requested_reply_count = applied_reply_count; }
  void mark_outdated() {
    request_reload();
    correcting_reply_count = requested_reply_count;
  }
  // Call at the arrival of a request that the kernel sends under the inode lock.
  void record_locked_request() {
    record_applied_reply(forced_reply_count);
    write_end_offset = 0;
  }
  void record_applied_reply(uint64_t count) {
    applied_reply_count = std::max(applied_reply_count, count);
    if (!has_unapplied_reply()) unapplied_size = 0;
  }
  void record_forced_reply() {
    ++forced_reply_count;
    unapplied_size = get_size_limit();
    min_size = max_size = attributes.size;
    list_size(attributes.size);
  }
  // Call at any other reply under the inode lock. The next write uses no earlier size.
  void record_locked_reply() {
    if (is_outdated() || is_being_raised) return;
    min_size = attributes.size;
    cancel_reload();
  }

  // Every reply for the node has these values.
  fs::Attributes attributes;
  // The bounds of the sizes that the kernel has had since it last released the inode lock.
  uint64_t min_size = attributes.size;
  uint64_t max_size = attributes.size;
  // The kernel keeps a size up to this one until it applies the forced replies. Otherwise 0.
  uint64_t unapplied_size = 0;
  absl::InlinedVector<uint64_t, 2> listed_sizes = {attributes.size};
  bool has_unlisted_sizes = false;
  // The size that the last write or allocation sets, while the kernel may not have finished that
  // call.
  uint64_t write_end_offset = 0;
  // No cached page is older than this Attributes::data_version. It is empty if there is no page.
  std::optional<uint64_t> page_version;
  // The lowest end of the file in a page fill. The kernel pads that page with zeros.
  uint64_t padding_offset = kNoOffset;
  // The number of forced replies that were sent, and that the kernel has certainly applied.
  uint64_t forced_reply_count = 0;
  uint64_t applied_reply_count = 0;
  // The values of `applied_reply_count` at which needs_reload and is_outdated become false.
  uint64_t requested_reply_count = 0;
  uint64_t correcting_reply_count = 0;
  // The running calls of Kernel::fetch_attributes.
  uint32_t fetch_count = 0;
  // Fills have made KernelCache::drop_stale_pages repeat several times, and would go on doing so if
  // they ended at the size of `attributes`. The first of them has given the kernel that size.
  bool is_publication_overdue = false;
  // The kernel may not have the size of `attributes` yet.
  bool is_being_raised = false;
  bool has_unexpired_attributes = false;
  // The offset, and the resulting size and data version, of the last write that reached the end of
  // the file.
  std::tuple<uint64_t, uint64_t, uint64_t> last_extension = {kNoOffset, 0, 0};
};

}  // namespace minitx::mount
