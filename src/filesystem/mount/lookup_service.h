// Serves FUSE_LOOKUP, and gives the kernel the nodes of new names.
#pragma once

#include "mount/context.h"
#include "mount/directory_moves.h"
#include "mount/inode_references.h"
#include "mount/kernel_cache.h"
#include "mount/node_evictor.h"
#include "mount/open_retries.h"
#include "mount/path_walks.h"

namespace minitx::mount {

class LookupService {
 public:
  LookupService(Context& context, KernelCache& cache, InodeReferences& references,
                OpenRetries& open_retries, PathWalks& walks, DirectoryMoves& moves)
      : context_(context),
        cache_(cache),
        references_(references),
        open_retries_(open_retries),
        walks_(walks),
        moves_(moves) {}

  Task<> look_up(Request& request, Name name);

  // Counts one lookup, which the caller must drop unless the kernel gets a reply with the node.
  Task<NodePointer> add_node(Name name, Observation observed);
  EntryReply make_entry_reply(Node& node) const;
  // `link_target` is empty unless the inode is a symbolic link.
  Task<> send_entry(Request& request, Name name, fs::Attributes attributes,
                    std::string link_target);

 private:
  Task<> look_up_once(Request& request, Name name);
  // Replies if `name` still names its node, and that has cached attributes.
  Task<> reply_from_cache(Request& request, fs::InodeId directory, Name name);
  Task<fs::Attributes> find_inode(Request& request, fs::InodeId directory, Name name);
  // Fetches what later requests of the system call need, even if another mount frees the inode
  // before them. Returns the target of a symbolic link.
  Task<std::string> retain_inode(Name name, fs::InodeId inode);
  // The kernel drops the dentry of a failed lookup, which getcwd needs. So the lookup of a known
  // directory does not wait for that directory's node. `*request` is null once that wait has ended.
  Task<> reply_from_parent(std::shared_ptr<Request*> request, fs::InodeId directory, Name name);
  // Fails with ESTALE if the caller may have found the node of `found` under another name of the
  // same rename.
  Task<> check_shared_node(Caller caller, Name name, fs::Attributes found);

  Context& context_;
  KernelCache& cache_;
  InodeReferences& references_;
  OpenRetries& open_retries_;
  PathWalks& walks_;
  DirectoryMoves& moves_;
  NodeEvictor evictor_ = NodeEvictor(context_);
};

}  // namespace minitx::mount
