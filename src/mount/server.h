// The FUSE requests, as tasks. Each sends its reply if it succeeds; the caller replies to an error.
// Only the thread that polls the client runs them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <fuse_lowlevel.h>

#include <string>
#include <vector>

#include "minitx/fs/file_system.h"
#include "mount/reclaim_tracker.h"

namespace minitx::mount {

using fs::Task;

struct Name {
  fuse_ino_t parent = 0;
  std::string name;
};

class Server {
 public:
  explicit Server(Duration cache_timeout);
  // Call before the first request.
  void attach(fs::FileSystem& file_system);

  Task<> look_up(fuse_req_t request, Name name);
  Task<> forget(fuse_req_t request, fuse_ino_t node, uint64_t lookup_count);
  Task<> get_attributes(fuse_req_t request, fuse_ino_t node);
  Task<> set_attributes(fuse_req_t request, fuse_ino_t node, struct stat values, int field_mask);
  Task<> read_link(fuse_req_t request, fuse_ino_t node);
  // `mode` has the type. `link_target` is empty unless it is S_IFLNK.
  Task<> make_node(fuse_req_t request, Name name, mode_t mode, dev_t device,
                   std::string link_target);
  Task<> create(fuse_req_t request, Name name, mode_t mode, fuse_file_info file);
  Task<> link(fuse_req_t request, fuse_ino_t node, Name name);
  Task<> unlink(fuse_req_t request, Name name);
  Task<> remove_directory(fuse_req_t request, Name name);
  Task<> rename(fuse_req_t request, Name old_name, Name new_name, unsigned flags);
  // These three serve files and directories.
  Task<> open(fuse_req_t request, fuse_ino_t node, fuse_file_info file);
  Task<> release(fuse_req_t request, uint64_t handle);
  Task<> sync(fuse_req_t request, uint64_t handle);
  Task<> read(fuse_req_t request, fuse_ino_t node, size_t length, off_t offset);
  Task<> write(fuse_req_t request, fuse_ino_t node, Bytes data, off_t offset);
  Task<> allocate(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length);
  Task<> read_directory(fuse_req_t request, fuse_ino_t node, uint64_t handle, size_t max_bytes,
                        off_t offset);
  Task<> get_usage(fuse_req_t request);

  // Makes the next fsync of every open handle fail.
  void handle_rollback();
  // Unpins the inodes that the kernel did not forget, and waits for durability.
  Task<> shut_down();

 private:
  // An inode that the kernel knows. Its FUSE node id is its generation, or 1 for the root.
  // It is pinned: the kernel may open it after its last name is removed, until it forgets it.
  struct Node {
    fs::Attributes attributes;  // As last sent to the kernel.
    uint64_t lookup_count = 0;
    // It has no name, but a working directory or an O_PATH descriptor seems to refer to it.
    bool is_held = false;
  };
  struct Handle {
    fs::InodeId inode;
    bool has_unreported_rollback = false;
    // For a directory: the last page of entries, and the cursor at which it starts.
    std::vector<fs::DirectoryEntry> entries;
    uint64_t first_cursor = 0;
  };

  fs::InodeId get_inode(fuse_ino_t node) const { return nodes_.at(node).attributes.inode; }
  // Counts one lookup.
  Task<fuse_entry_param> make_entry(fs::Attributes attributes);
  Task<> drop_lookups(fuse_ino_t node, uint64_t lookup_count);
  Task<> reply_entry(fuse_req_t request, Task<fs::Attributes> task);
  Task<fs::Attributes> create_inode(fuse_req_t request, Name name, mode_t mode, dev_t device,
                                    std::string link_target);
  Task<> reply_removal(fuse_req_t request, Task<> removal);
  uint64_t open_handle(fs::InodeId inode);
  // Waits until the files that are unlinked and closed now have been freed. Their forget requests
  // are asynchronous, so later requests can pass them.
  Task<> wait_for_freed_space();

  fs::FileSystem* file_system_ = nullptr;
  double cache_timeout_seconds_;
  absl::flat_hash_map<fuse_ino_t, Node> nodes_;
  absl::node_hash_map<uint64_t, Handle> handles_;
  uint64_t last_handle_ = 0;
  ReclaimTracker reclaims_;
};

}  // namespace minitx::mount
