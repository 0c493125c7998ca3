// Serves the requests about open regular files.
//
// Every writable handle is direct, so no page can become dirty, and each accepted byte is durable
// before the reply. A cached handle denies all writes to its file, so its pages and size cannot
// become stale. journal/mount-without-dirty-pages.md has the reasons.
#pragma once

#include "mount/context.h"
#include "mount/file_poller.h"
#include "mount/inode_references.h"
#include "mount/kernel_cache.h"
#include "mount/lock_service.h"
#include "mount/notice_service.h"
#include "mount/open_retries.h"
#include "mount/unreported_writes.h"

namespace minitx::mount {

class FileService {
 public:
  FileService(Context& context, KernelCache& cache, NoticeService& notices,
              InodeReferences& references, OpenRetries& open_retries, LockService& locks)
      : context_(context),
        cache_(cache),
        notices_(notices),
        references_(references),
        open_retries_(open_retries),
        locks_(locks) {}

  Task<> open_file(Request& request, FuseNodeId node_id, int open_flags);
  // Serves the FUSE_GETATTR before a read or seek. Fails with ESTALE if the file has changed, which
  // is possible only after this mount has expired.
  Task<> validate_cached_handle(Request& request, HandleId handle_id);
  Task<> read_file(Request& request, FuseNodeId node_id, uint64_t offset, size_t length,
                   bool fills_pages);
  // Like read_file, for a read that bypasses the page cache.
  Task<> read_handle(Request& request, HandleId handle_id, uint64_t offset, size_t length);
  // `open_flags` are the descriptor's. They lack the call's RWF_APPEND or RWF_NOAPPEND.
  Task<> write_file(Request& request, HandleId handle_id, uint64_t offset, Bytes data,
                    int open_flags);
  Task<> allocate_bytes(Request& request, FuseNodeId node_id, int mode, uint64_t offset,
                        uint64_t length);
  // Serves files and directories.
  Task<> sync_inode(Request& request, FuseNodeId node_id);
  // Like sync_inode, but it first reports an error that a short count has hidden.
  Task<> sync_file(Request& request, HandleId handle_id);
  // Each close of a descriptor sends this request.
  Task<> flush_file(Request& request, HandleId handle_id, uint64_t owner_id);
  Task<> release_file(Request& request, HandleId handle_id);

  // Takes over one open of the inode with `access`.
  OpenReply add_handle(const NodePointer& node, int open_flags, fs::OpenAccess access);
  void remove_handle(HandleId handle_id);
  bool is_cached(HandleId handle_id) const {
    return handles_.at(handle_id).access == fs::OpenAccess::kDenyWrite;
  }

  // Call periodically.
  void poll_files() { poller_.poll_files(); }

 private:
  struct Handle {
    NodePointer node;
    fs::OpenAccess access = fs::OpenAccess::kRead;
    bool is_readable = false;
    bool is_writable = false;
    uint64_t initial_data_version = 0;
    uint64_t initial_size = 0;
    // The end of the last request, if it appended. The next part of a split call starts there.
    std::optional<uint64_t> append_end_offset;
    // The end of the last request, if it succeeded and can be a part of a split call.
    std::optional<uint64_t> split_offset;
  };

  // Opens the node's inode. Changes `options.access` to kDenyWrite if the handle is to be cached.
  Task<fs::Attributes> open_inode(NodePointer node, fs::OpenOptions& options);
  static fs::Result<fs::WriteMode> select_write_mode(const Handle& handle, uint64_t offset,
                                                     int open_flags);
  // Stores the bytes of a write. `may_continue_call` means that the kernel may hide its error.
  Task<fs::WriteResult> store_bytes(Request& request, HandleId handle_id, uint64_t offset,
                                    Bytes data, fs::WriteMode mode, bool may_continue_call);
  // Call at a request that shows that the open of the handle has returned.
  void record_handle_use(HandleId handle_id);

  Context& context_;
  KernelCache& cache_;
  NoticeService& notices_;
  InodeReferences& references_;
  OpenRetries& open_retries_;
  LockService& locks_;
  absl::flat_hash_map<HandleId, Handle> handles_;
  HandleId last_handle_id_ = 0;
  UnreportedWrites unreported_writes_;
  FilePoller poller_ = {context_, cache_};
  bool has_logged_mapping_limit_ = false;
};

}  // namespace minitx::mount
