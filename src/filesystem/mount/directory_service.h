// Serves the requests that list directories.
#pragma once

#include "mount/context.h"
#include "mount/inode_references.h"
#include "mount/kernel_cache.h"
#include "mount/notice_service.h"

namespace minitx::mount {

class DirectoryService {
 public:
  DirectoryService(Context& context, KernelCache& cache, NoticeService& notices,
                   InodeReferences& references)
      : context_(context), cache_(cache), notices_(notices), references_(references) {}

  Task<> open_directory(Request& request, FuseNodeId node_id);
  Task<> read_directory(Request& request, HandleId handle_id, uint64_t offset, size_t max_bytes);
  Task<> release_directory(Request& request, HandleId handle_id);

 private:
  struct Listing {
    NodePointer node;
    // The last page of entries, and the cursor at which it starts.
    std::vector<fs::DirectoryEntry> entries;
    uint64_t first_cursor = 0;
    // The directory's attributes before that page was read.
    fs::Attributes attributes;
    bool is_adding_hold = false;
    bool has_hold = false;
    bool is_closed = false;
  };

  // The kernel refuses a change of attributes by its cached owner, without a request. With a hold,
  // another mount's chown waits until this one has corrected that owner.
  Task<> add_hold(std::shared_ptr<Listing> listing);
  void close_listing(Listing& listing);

  Context& context_;
  KernelCache& cache_;
  NoticeService& notices_;
  InodeReferences& references_;
  absl::flat_hash_map<HandleId, std::shared_ptr<Listing>> listings_;
  HandleId last_handle_id_ = 0;
};

}  // namespace minitx::mount
