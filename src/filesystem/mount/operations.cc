#include "mount/operations.h"

#include <sys/file.h>

#include "mount/attributes.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

// Runs `(server.*method)(request, arguments...)` as a task.
template <typename... Parameters>
void dispatch(fuse_req_t handle, Task<> (Server::*method)(Request&, Parameters...),
              std::type_identity_t<Parameters>... arguments) {
  Server& server = *static_cast<Server*>(fuse_req_userdata(handle));
  server.get_requests().start_request(
      handle, [&](Request& request) { return (server.*method)(request, std::move(arguments)...); });
}

void configure_connection(void* server, fuse_conn_info* connection) {
  // Without these, the kernel turns O_TRUNC and the clearing of set-id bits into setattr requests.
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV);
  // The thread of each write then waits for the reply, and the writes of a file do not overlap.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  // WritebackQueue has the real limit.
  connection->max_background = connection->congestion_threshold = UINT16_MAX;
  // This sends a getattr before each cached read, but also drops the pages at each new time.
  if (!static_cast<Server*>(server)->uses_page_cache())
    connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
}

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &Server::look_up, {parent, name});
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    dispatch(request, &Server::forget, node, lookup_count);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device) {
    dispatch(request, &Server::make_node, {parent, name}, mode, device, {});
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    dispatch(request, &Server::make_node, {parent, name}, S_IFDIR | mode, 0, {});
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    dispatch(request, &Server::make_node, {parent, name}, S_IFLNK | ACCESSPERMS, 0, target);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    dispatch(request, &Server::create, {parent, name}, mode, *file);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    dispatch(request, &Server::link, node, {parent, name});
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &Server::remove_name, {parent, name}, false);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &Server::remove_name, {parent, name}, true);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t old_parent, const char* old_name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    dispatch(request, &Server::rename, {old_parent, old_name}, {new_parent, new_name}, flags);
  };
}

void add_inode_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    dispatch(request, &Server::get_attributes, node, file != nullptr);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int field_mask,
                          fuse_file_info* file) {
    dispatch(request, &Server::set_attributes, node, make_changes(*values, field_mask),
             file != nullptr, is_explicit_time_change(field_mask));
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    dispatch(request, &Server::read_link, node);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) { dispatch(request, &Server::get_usage); };
  operations.open =
      operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
        dispatch(request, &Server::open, node, *file);
      };
  operations.release =
      operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
        dispatch(request, &Server::release, file->fh);
      };
  operations.fsync =
      operations.fsyncdir = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* file) {
        dispatch(request, &Server::sync, file->fh);
      };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t length, off_t offset,
                       fuse_file_info* file) {
    dispatch(request, &Server::read, *file, length, offset);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t length,
                        off_t offset, fuse_file_info* file) {
    Server& server = *static_cast<Server*>(fuse_req_userdata(request));
    if (file->writepage != 0)
      return server.queue_writeback({request, node, {data, length}, offset});
    dispatch(request, &Server::write, *file, {data, length}, offset);
  };
  operations.retrieve_reply = [](fuse_req_t request, void* cookie, fuse_ino_t, off_t,
                                 fuse_bufvec* data) {
    Server& server = *static_cast<Server*>(fuse_req_userdata(request));
    fuse_reply_none(request);
    server.get_kernel_cache().finish_retrieval(
        cookie, {static_cast<const char*>(data->buf[0].mem), data->buf[0].size});
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t node, int mode, off_t offset,
                            off_t length, fuse_file_info*) {
    dispatch(request, &Server::allocate, node, mode, offset, length);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t, size_t max_bytes, off_t offset,
                          fuse_file_info* file) {
    dispatch(request, &Server::read_directory, file->fh, max_bytes, offset);
  };
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock) {
    dispatch(request, &Server::get_lock, node, make_range_lock(*lock, file->lock_owner));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file, struct flock* lock,
                        int waits) {
    dispatch(request, &Server::set_lock, file->fh, make_range_lock(*lock, file->lock_owner),
             waits != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file, int operation) {
    dispatch(request, &Server::set_lock, file->fh,
             make_whole_file_lock(operation, file->lock_owner), (operation & LOCK_NB) == 0);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    dispatch(request, &Server::flush, file->fh, file->lock_owner);
  };
}

}  // namespace

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations = {.init = configure_connection};
  add_name_operations(operations);
  add_inode_operations(operations);
  add_lock_operations(operations);
  return operations;
}

}  // namespace minitx::mount
