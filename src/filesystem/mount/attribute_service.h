// Serves the requests that read and change the attributes of inodes and of the file system.
#pragma once

#include "mount/context.h"
#include "mount/directory_moves.h"
#include "mount/inode_references.h"
#include "mount/kernel_cache.h"
#include "mount/notice_service.h"
#include "mount/path_walks.h"

namespace minitx::mount {

// The system call of a FUSE_GETATTR request. A seek uses the kernel's size, under the inode lock.
enum class AttributeUse : uint8_t { kStat, kSeek };

struct AttributeUpdate {
  fs::AttributeChanges changes;
  // The call is ftruncate, whose descriptor is its permission.
  bool has_handle = false;
  // The call sets both times to the current time, which any writer may do.
  bool sets_current_times = false;
};

class AttributeService {
 public:
  AttributeService(Context& context, KernelCache& cache, NoticeService& notices,
                   InodeReferences& references, PathWalks& walks, DirectoryMoves& moves)
      : context_(context),
        cache_(cache),
        notices_(notices),
        references_(references),
        walks_(walks),
        moves_(moves) {}

  Task<> get_attributes(Request& request, FuseNodeId node_id, AttributeUse use);
  Task<> set_attributes(Request& request, FuseNodeId node_id, AttributeUpdate update);
  Task<> read_link(Request& request, FuseNodeId node_id);
  Task<> get_usage(Request& request);

 private:
  Task<> get_attributes_once(Request& request, FuseNodeId node_id, AttributeUse use);
  // After an asynchronous write beyond the end fails, even before it sends a request, the kernel
  // truncates the file to its own size. That request equals an ftruncate. So this fails with EAGAIN
  // if it would undo any change of the size but that of the node's last write.
  Task<fs::Attributes> truncate_to_kernel_size(NodePointer node, fs::AttributeChanges changes,
                                               fs::UpdateOptions options);

  Context& context_;
  KernelCache& cache_;
  NoticeService& notices_;
  InodeReferences& references_;
  PathWalks& walks_;
  DirectoryMoves& moves_;
};

}  // namespace minitx::mount
