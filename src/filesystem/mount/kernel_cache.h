// Invalidates and corrects what the kernel caches: pages and attributes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <coroutine>
#include <functional>
#include <vector>

#include "fs/channel.h"
#include "minitx/fs/task.h"
#include "mount/node_table.h"
#include "mount/notifier_pool.h"

namespace minitx::mount {

class KernelCache {
 public:
  explicit KernelCache(fs::Channel& channel) : channel_(channel) {}

  // Call before the first request.
  Status attach(fuse_session& session) {
    session_ = &session;
    return notifiers_.add_thread();
  }
  // Makes further invalidations fail. Requests must be served until !is_busy().
  void stop();
  bool is_busy() const { return job_count_ > 0; }

  // Call when a request starts that adds pages of the node to the page cache.
  void record_page_fill(const NodePointer& node);
  // Call when the last descriptor of the node is closed. The next open drops its pages.
  void forget_pages(Node& node);
  // Returns the open nodes that may have cached pages.
  std::vector<NodePointer> list_cached_nodes() const;

  // Writes back the dirty pages of the node, and then drops all its pages. Must not be awaited
  // before the reply to a read, write, truncation or fsync, during which the kernel holds locks
  // that this needs. The kernel discards the attributes from the requests that are in flight.
  fs::Task<> invalidate_pages(NodePointer node);
  // Makes the pages at `offsets` inaccessible, also while writebacks cannot finish: each is either
  // dropped, or unmapped and locked by an invalidation that waits for its writeback. That takes one
  // thread per page. Returns the pages that remain at the limit of those threads.
  fs::Task<std::vector<uint64_t>> block_pages(NodePointer node, std::vector<uint64_t> offsets);
  // Drops the oldest copied pages above their limit. The kernel does not report its evictions.
  fs::Task<> limit_page_copies();
  // Calls invalidate_pages unless the pages have `data_version`, which was just read.
  fs::Task<> revalidate_pages(NodePointer node, uint64_t data_version);
  // Passes the kernel's bytes of the copied pages to PageCopies::record_time_change. Unlike a
  // writeback by invalidate_pages, this leaves the pages in their file.
  fs::Task<> record_time_change(NodePointer node);
  // Returns whether a page from `first_offset` on differs from its copy, and so is dirty.
  fs::Task<bool> has_changed_page(NodePointer node, uint64_t first_offset);
  // Call with the reply to a FUSE_NOTIFY_RETRIEVE.
  void finish_retrieval(void* cookie, ByteView data);
  // Also makes the kernel discard the attributes from the requests that are in flight.
  void invalidate_attributes(Node& node);
  // Drops the dentries. Waits for the locks of their directories, so no request may await it.
  fs::Task<> invalidate_names(std::vector<Name> names);

  // Makes the kernel's size at least `size`, unless a truncation has run since that was read, when
  // `truncation_count` of them had finished. Has the precondition of invalidate_pages.
  fs::Task<> raise_size(NodePointer node, uint64_t size, uint64_t truncation_count);
  // Confirms the reply of KernelSize::forced_size. No request may await it.
  fs::Task<> wait_for_inode_lock(NodePointer node);
  // Await before the reply to a truncation, which raise_size must not undo.
  fs::Task<> wait_for_raised_size(NodePointer node);

  // See AttributeDelivery. Await the first before the reply to a lookup or a lock request, and the
  // second before the reply to a write.
  fs::Task<> start_delivery(NodePointer node, pid_t thread_id);
  fs::Task<> wait_for_delivery(NodePointer node);

  // Awaits `task`, and returns std::nullopt. If a WaitingWrite has locked a page, this returns its
  // offset earlier, and `task` goes on: two mounts with such writes would wait for each other.
  fs::Task<std::optional<uint64_t>> run_unless_page_is_locked(
      NodePointer node, fs::Task<> task, std::optional<uint64_t> ignored_offset = std::nullopt);

  // For a call that can block until the mount has served other requests.
  fs::Task<> run_on_other_thread(std::function<void()> notify);

 private:
  struct Retrieval {
    std::coroutine_handle<> waiter;
    Bytes data;
  };

  // The result ends at the first page that the kernel does not have.
  fs::Task<Bytes> retrieve_pages(fuse_ino_t node_id, uint64_t offset);
  fs::Task<> drop_all_pages(NodePointer node);
  fs::Task<> drop_page(NodePointer node, uint64_t offset);
  fs::Task<> drop_other_pages(NodePointer node, uint64_t kept_offset);
  fs::Task<> drop_oldest_pages(NodePointer node, double share);
  fs::Task<> wait_while(std::function<bool()> condition, fs::Deadline deadline);
  fs::Task<> notify_inode(NodePointer node, std::function<void()> notify);

  fs::Channel& channel_;
  fuse_session* session_ = nullptr;  // Null before attach and after stop.
  absl::flat_hash_map<fuse_ino_t, NodePointer> cached_nodes_;
  absl::flat_hash_set<Retrieval*> retrievals_;
  uint32_t job_count_ = 0;
  bool is_limiting_page_copies_ = false;
  size_t peak_page_copy_bytes_ = 0;  // Since their free memory was last returned to the kernel.
  NotifierPool notifiers_;
};

}  // namespace minitx::mount
