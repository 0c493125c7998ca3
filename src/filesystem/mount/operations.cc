#include "mount/operations.h"

#include <sys/file.h>
#include <sys/xattr.h>

#include "mount/attributes.h"
#include "mount/fuse_replies.h"
#include "mount/init_flags.h"

namespace minitx::mount {
namespace {

SessionData& get_session_data(fuse_req_t request) {
  return *static_cast<SessionData*>(fuse_req_userdata(request));
}

bool is_helper_request(fuse_req_t request) {
  return get_session_data(request).kernel.is_helper_request(request);
}

FuseNodeId find_renamed_node_id(fuse_req_t request) {
  return get_session_data(request).kernel.find_renamed_node_id(request);
}

// Runs `method(request, arguments...)` of a service as a task.
template <typename Service, typename... Parameters>
void dispatch(fuse_req_t handle, Service Server::*service,
              Task<> (Service::*method)(Request&, Parameters...),
              std::type_identity_t<Parameters>... arguments) {
  Server& server = get_session_data(handle).server;
  const fuse_ctx& ids = *fuse_req_ctx(handle);
  const Caller caller = {ids.uid, ids.gid, static_cast<ThreadId>(ids.pid),
                         has_set_id_removal_flag()};
  server.context.requests.start_request(handle, caller, [&](Request& request) {
    return (server.*service.*method)(request, std::move(arguments)...);
  });
}

// These two functions answer the request and return true if it opens or closes a file of a helper.
bool serve_helper_open(fuse_req_t request, const fuse_file_info& file) {
  if (!is_helper_request(request)) return false;
  send_fuse_reply(request, OpenReply{.handle_id = kHelperHandleId,
                                     .keeps_pages = (file.flags & kKeepPagesFlag) != 0});
  return true;
}

bool serve_helper_close(fuse_req_t request, const fuse_file_info& file) {
  if (file.fh == kHelperHandleId) fuse_reply_err(request, 0);
  return file.fh == kHelperHandleId;
}

void configure_connection(void* /*user_data*/, fuse_conn_info* connection) {
  // Without the first, the kernel turns O_TRUNC into FUSE_SETATTR. init_flags.h replaces the
  // second.
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV);
  // Each write then keeps the inode lock until its reply.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  // The kernel then requests the attributes before each read through the page cache.
  connection->want |= FUSE_CAP_AUTO_INVAL_DATA;
  // The readahead and releases that wait for one node must not delay those for another.
  connection->max_background = connection->congestion_threshold = UINT16_MAX;
}

void add_name_operations(fuse_lowlevel_ops& operations) {
  static constexpr auto kNames = &Server::names;
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    if (const FuseNodeId node = find_renamed_node_id(request); node != 0) {
      return dispatch(request, &Server::helpers, &HelperService::look_up_for_rename, {parent, name},
                      node);
    }
    if (is_helper_request(request)) {
      return dispatch(request, &Server::helpers, &HelperService::look_up, {parent, name});
    }
    dispatch(request, &Server::lookups, &LookupService::look_up, {parent, name});
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    Server& server = get_session_data(request).server;
    fuse_reply_none(request);
    server.references.drop_lookups(server.context.nodes.get_node(node), lookup_count);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device) {
    dispatch(request, kNames, &NameService::make_node, {parent, name}, mode, device, {});
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    dispatch(request, kNames, &NameService::make_node, {parent, name}, S_IFDIR | mode, 0, {});
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    dispatch(request, kNames, &NameService::make_node, {parent, name}, S_IFLNK | ACCESSPERMS, 0,
             target);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    dispatch(request, kNames, &NameService::create_file, {parent, name}, mode, file->flags);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    dispatch(request, kNames, &NameService::add_link, node, {parent, name});
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, kNames, &NameService::remove_name, {parent, name}, false);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, kNames, &NameService::remove_name, {parent, name}, true);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t old_parent, const char* old_name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    if (const FuseNodeId node = find_renamed_node_id(request); node != 0) {
      return dispatch(request, &Server::helpers, &HelperService::accept_rename,
                      {new_parent, new_name}, node);
    }
    dispatch(request, kNames, &NameService::move_name, {old_parent, old_name},
             {new_parent, new_name}, flags);
  };
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  static constexpr auto kAttributes = &Server::attributes;
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    if (is_helper_request(request)) {
      return dispatch(request, &Server::helpers, &HelperService::get_attributes, node, false);
    }
    if (file != nullptr && get_session_data(request).server.files.is_cached(file->fh)) {
      return dispatch(request, &Server::files, &FileService::validate_cached_handle, file->fh);
    }
    dispatch(request, kAttributes, &AttributeService::get_attributes, node,
             file != nullptr ? AttributeUse::kSeek : AttributeUse::kStat);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int field_mask,
                          fuse_file_info* file) {
    if (is_helper_request(request)) {
      return dispatch(request, &Server::helpers, &HelperService::get_attributes, node, true);
    }
    constexpr int kCurrentTimes = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
    dispatch(request, kAttributes, &AttributeService::set_attributes, node,
             {.changes = make_changes(*values, field_mask),
              .has_handle = file != nullptr,
              .sets_current_times = (field_mask & kCurrentTimes) == kCurrentTimes});
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    dispatch(request, kAttributes, &AttributeService::read_link, node);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    dispatch(request, kAttributes, &AttributeService::get_usage);
  };
}

void add_xattr_operations(fuse_lowlevel_ops& operations) {
  static constexpr auto kXattrs = &Server::xattrs;
  operations.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name,
                           size_t max_bytes) {
    dispatch(request, kXattrs, &XattrService::get_xattr, node, name, max_bytes);
  };
  operations.listxattr = [](fuse_req_t request, fuse_ino_t node, size_t max_bytes) {
    dispatch(request, kXattrs, &XattrService::list_xattrs, node, max_bytes);
  };
  operations.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value,
                           size_t length, int flags) {
    dispatch(request, kXattrs, &XattrService::update_xattr, node, name, Bytes(value, length),
             flags);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    dispatch(request, kXattrs, &XattrService::update_xattr, node, name, std::nullopt,
             XATTR_REPLACE);
  };
}

void add_directory_operations(fuse_lowlevel_ops& operations) {
  static constexpr auto kDirectories = &Server::directories;
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    if (serve_helper_open(request, *file)) return;
    dispatch(request, kDirectories, &DirectoryService::open_directory, node);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t, size_t max_bytes, off_t offset,
                          fuse_file_info* file) {
    dispatch(request, kDirectories, &DirectoryService::read_directory, file->fh, offset, max_bytes);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    if (serve_helper_close(request, *file)) return;
    dispatch(request, kDirectories, &DirectoryService::release_directory, file->fh);
  };
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  static constexpr auto kFiles = &Server::files;
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    get_session_data(request).kernel.record_open(request, node);
    if (serve_helper_open(request, *file)) return;
    dispatch(request, kFiles, &FileService::open_file, node, file->flags);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t node, size_t length, off_t offset,
                       fuse_file_info* file) {
    // Only a read that bypasses the page cache has a lock owner.
    if (file->lock_owner != 0)
      return dispatch(request, kFiles, &FileService::read_handle, file->fh, offset, length);
    dispatch(request, kFiles, &FileService::read_file, node, offset, length, /*fills_pages=*/true);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t length,
                        off_t offset, fuse_file_info* file) {
    dispatch(request, kFiles, &FileService::write_file, file->fh, offset, {data, length},
             file->flags);
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t node, int mode, off_t offset,
                            off_t length, fuse_file_info*) {
    dispatch(request, kFiles, &FileService::allocate_bytes, node, mode, offset, length);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* file) {
    dispatch(request, kFiles, &FileService::sync_file, file->fh);
  };
  operations.fsyncdir = [](fuse_req_t request, fuse_ino_t node, int, fuse_file_info*) {
    dispatch(request, kFiles, &FileService::sync_inode, node);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    if (serve_helper_close(request, *file)) return;
    dispatch(request, kFiles, &FileService::flush_file, file->fh, file->lock_owner);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    if (serve_helper_close(request, *file)) return;
    dispatch(request, kFiles, &FileService::release_file, file->fh);
  };
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  static constexpr auto kLocks = &Server::locks;
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock) {
    dispatch(request, kLocks, &LockService::get_lock, node,
             make_range_lock(*lock, file->lock_owner));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock, int waits) {
    dispatch(request, kLocks, &LockService::set_lock, node, file->fh,
             make_range_lock(*lock, file->lock_owner), waits != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, int operation) {
    dispatch(request, kLocks, &LockService::set_lock, node, file->fh,
             make_whole_file_lock(operation, file->lock_owner), (operation & LOCK_NB) == 0);
  };
}

}  // namespace

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations = {.init = configure_connection};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_xattr_operations(operations);
  add_directory_operations(operations);
  add_file_operations(operations);
  add_lock_operations(operations);
  return operations;
}

}  // namespace minitx::mount
