// Serves the requests that list directories.
#pragma once

#include "mount/context.h"

namespace minitx::mount {

class DirectoryService {
 public:
  explicit DirectoryService(Context& context) : context_(context) {}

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
  };

  Context& context_;
  absl::flat_hash_map<HandleId, std::shared_ptr<Listing>> listings_;
  HandleId last_handle_id_ = 0;
};

}  // namespace minitx::mount
