#include "mount/fuse_replies.h"

#include "base/durations.h"
#include "mount/attributes.h"
#include "mount/helper_service.h"

namespace minitx::mount {
namespace {

fuse_entry_param make_entry(const EntryReply& reply) {
  return {.ino = reply.node_id,
          .attr = make_stat(reply.inode.attributes),
          .attr_timeout = to_seconds(reply.inode.timeout)};
}

fuse_file_info make_file_info(const OpenReply& reply) {
  fuse_file_info file = {};
  file.fh = reply.handle_id;
  file.direct_io = reply.is_direct ? 1 : 0;
  file.keep_cache = reply.keeps_pages ? 1 : 0;
  // Linux 6.1 takes the inode lock for a flush, and a write that awaits the helper holds that lock.
  file.noflush = reply.handle_id == kHelperHandleId ? 1 : 0;
  return file;
}

// Each call returns the result of libfuse.
struct ReplySender {
  int operator()(const StatusReply& reply) const {
    return fuse_reply_err(request, reply.error_number);
  }
  int operator()(const AttributesReply& reply) const {
    const struct stat values = make_stat(reply.attributes);
    return fuse_reply_attr(request, &values, to_seconds(reply.timeout));
  }
  int operator()(const EntryReply& reply) const {
    const fuse_entry_param entry = make_entry(reply);
    return fuse_reply_entry(request, &entry);
  }
  int operator()(const OpenReply& reply) const {
    const fuse_file_info file = make_file_info(reply);
    return fuse_reply_open(request, &file);
  }
  int operator()(const CreateReply& reply) const {
    const fuse_entry_param entry = make_entry(reply.entry);
    const fuse_file_info file = make_file_info(reply.file);
    return fuse_reply_create(request, &entry, &file);
  }
  int operator()(const Bytes& data) const {
    return fuse_reply_buf(request, data.data(), data.size());
  }
  int operator()(const LinkTargetReply& reply) const {
    return fuse_reply_readlink(request, reply.target.c_str());
  }
  int operator()(const WriteReply& reply) const { return fuse_reply_write(request, reply.length); }
  int operator()(const XattrLengthReply& reply) const {
    return fuse_reply_xattr(request, reply.length);
  }
  int operator()(const LockReply& reply) const {
    struct flock values = {};
    values.l_type = F_UNLCK;
    if (reply.conflict) values = make_flock(*reply.conflict);
    return fuse_reply_lock(request, &values);
  }
  int operator()(const DirectoryReply& reply) const {
    Bytes buffer(reply.max_bytes, '\0');
    size_t used_bytes = 0;
    for (const fs::DirectoryEntry& entry : reply.entries) {
      struct stat values = {};
      values.st_ino = entry.inode.number;
      values.st_mode = entry.inode.get_type();
      const size_t free_bytes = buffer.size() - used_bytes;
      const size_t entry_bytes = fuse_add_direntry(request, &buffer[used_bytes], free_bytes,
                                                   entry.name.c_str(), &values, entry.next_cursor);
      if (entry_bytes > free_bytes) break;
      used_bytes += entry_bytes;
    }
    return fuse_reply_buf(request, buffer.data(), used_bytes);
  }
  int operator()(const fs::Usage& usage) const {
    struct statvfs values = {};
    values.f_bsize = values.f_frsize = fs::kBlockBytes;
    values.f_blocks = usage.block_count;
    values.f_bfree = values.f_bavail = usage.free_block_count;
    values.f_files = usage.inode_count;
    values.f_ffree = values.f_favail = usage.free_inode_count;
    values.f_namemax = fs::kMaxNameBytes;
    return fuse_reply_statfs(request, &values);
  }

  fuse_req_t request;
};

}  // namespace

bool send_fuse_reply(fuse_req_t request, const Reply& reply) {
  return std::visit(ReplySender{request}, reply) == 0;
}

}  // namespace minitx::mount
