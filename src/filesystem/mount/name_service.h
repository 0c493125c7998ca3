// Serves the requests that create, remove and move names.
#pragma once

#include "mount/context.h"
#include "mount/file_service.h"
#include "mount/inode_references.h"
#include "mount/lookup_service.h"
#include "mount/notice_service.h"
#include "mount/open_retries.h"

namespace minitx::mount {

class NameService {
 public:
  NameService(Context& context, NoticeService& notices, InodeReferences& references,
              OpenRetries& open_retries, PathWalks& walks, LookupService& lookups,
              FileService& files)
      : context_(context),
        notices_(notices),
        references_(references),
        open_retries_(open_retries),
        walks_(walks),
        lookups_(lookups),
        files_(files) {}

  // `mode` has the type. `link_target` is empty unless that is S_IFLNK.
  Task<> make_node(Request& request, Name name, uint32_t mode, uint64_t device,
                   std::string link_target);
  Task<> create_file(Request& request, Name name, uint32_t mode, int open_flags);
  Task<> add_link(Request& request, FuseNodeId node_id, Name name);
  Task<> remove_name(Request& request, Name name, bool expects_directory);
  // `flags` are those of renameat2.
  Task<> move_name(Request& request, Name old_name, Name new_name, unsigned flags);

 private:
  // A name of a request, with the state that the kernel's permission checks have used.
  struct Entry {
    Name name;
    fs::Attributes directory;
    NodePointer node;  // Null if the kernel found no inode.
    bool is_node_certain = true;
  };

  Entry make_entry(Name name) const;
  // For a removal or a rename. After ESTALE, the kernel repeats its lookups.
  fs::Result<Entry> take_found_entry(const Request& request, Name name);
  static UpdateKeys make_update_keys(const Entry& entry, UpdateKeys keys = {});
  static fs::RemovalCheck make_removal_check(const Request& request, const Entry& entry);
  Task<fs::Attributes> run_creation(Request& request, const Entry& entry,
                                    Task<fs::Attributes> creation);
  // Returns false if `entry` still names `inode` after a short time.
  Task<bool> wait_for_removal(const Entry& entry, fs::InodeId inode);
  // Serves a create without O_EXCL. Returns std::nullopt if the name is gone again.
  Task<std::optional<fs::Attributes>> open_existing_file(Request& request, const Entry& entry,
                                                         int open_flags, fs::OpenAccess access);
  Task<fs::Attributes> truncate_file(Request& request, fs::InodeId inode);
  // Runs an update that removes or replaces `target`, and sends the reply. Returns whether the
  // kernel got it.
  Task<bool> run_removal(Request& request, fs::RemovalTask removal, const Entry& target);

  Context& context_;
  NoticeService& notices_;
  InodeReferences& references_;
  OpenRetries& open_retries_;
  PathWalks& walks_;
  LookupService& lookups_;
  FileService& files_;
};

}  // namespace minitx::mount
