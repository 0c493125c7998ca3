// One thread reads requests from the kernel, runs any number of them at once and sends the replies.
// A hand-over to another thread would add a wake-up to each request.
#include "mount/mount.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/errors.h"
#include "fs/status.h"
#include "mount/request_loop.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

struct Dispatcher {
  Server& server;
  // The kernel bounds this by the number of blocked threads plus max_background.
  uint32_t request_count = 0;
};

Dispatcher& get_dispatcher(fuse_req_t request) {
  return *static_cast<Dispatcher*>(fuse_req_userdata(request));
}

void reply_error(fuse_req_t request, const fs::Error& error) {
  const bool is_cluster_error =
      error.number == ETIMEDOUT || error.number == EINPROGRESS || error.number == EIO;
  if (is_cluster_error) spdlog::error("{}", error.message);
  fuse_reply_err(request, is_cluster_error ? EIO : error.number);
}

// Runs `(server.*method)(request, arguments...)` as a task.
template <typename... Parameters>
void dispatch(fuse_req_t request, Task<> (Server::*method)(fuse_req_t, Parameters...),
              std::type_identity_t<Parameters>... arguments) {
  Dispatcher& dispatcher = get_dispatcher(request);
  ++dispatcher.request_count;
  fs::start_task((dispatcher.server.*method)(request, std::move(arguments)...),
                 [&dispatcher, request](const fs::Result<>& result) {
                   if (!result.ok()) reply_error(request, result.error());
                   --dispatcher.request_count;
                 });
}

void configure_connection(void*, fuse_conn_info* connection) {
  // Without these, the kernel turns O_TRUNC and the clearing of set-id bits into setattr requests.
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV);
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
    dispatch(request, &Server::unlink, {parent, name});
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &Server::remove_directory, {parent, name});
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t old_parent, const char* old_name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    dispatch(request, &Server::rename, {old_parent, old_name}, {new_parent, new_name}, flags);
  };
}

void add_inode_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
    dispatch(request, &Server::get_attributes, node);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int field_mask,
                          fuse_file_info*) {
    dispatch(request, &Server::set_attributes, node, *values, field_mask);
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
  operations.read = [](fuse_req_t request, fuse_ino_t node, size_t length, off_t offset,
                       fuse_file_info*) { dispatch(request, &Server::read, node, length, offset); };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t length,
                        off_t offset, fuse_file_info*) {
    dispatch(request, &Server::write, node, {data, length}, offset);
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t node, int mode, off_t offset,
                            off_t length, fuse_file_info*) {
    dispatch(request, &Server::allocate, node, mode, offset, length);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t node, size_t max_bytes, off_t offset,
                          fuse_file_info* file) {
    dispatch(request, &Server::read_directory, node, file->fh, max_bytes, offset);
  };
}

Status serve_requests(Client& client, Dispatcher& dispatcher, const MountOptions& options) {
  fuse_lowlevel_ops operations = {.init = configure_connection};
  add_name_operations(operations);
  add_inode_operations(operations);
  std::string program = "minitx";
  std::string mount_options = "-ofsname=minitx,subtype=minitx,default_permissions,noatime";
  if (options.allows_other_users) mount_options += ",allow_other";
  std::array<char*, 2> argument_values = {program.data(), mount_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      fuse_session_new(&arguments, &operations, sizeof(operations), &dispatcher),
      fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  if (!session || fuse_set_signal_handlers(session.get()) != 0) {
    return {StatusCode::kIoError, "cannot create a FUSE session"};
  }
  const absl::Cleanup remove_handlers = [&] { fuse_remove_signal_handlers(session.get()); };
  if (fuse_session_mount(session.get(), options.mount_point.c_str()) != 0) {
    return make_error(StatusCode::kIoError, "cannot mount: mount_point={}", options.mount_point);
  }
  spdlog::info("mounted: mount_point={}", options.mount_point);
  Status status = run_request_loop(client, *session);
  while (dispatcher.request_count > 0) client.poll(std::chrono::seconds(1));
  fuse_session_unmount(session.get());
  return status;
}

}  // namespace

Status run_mount(Client& client, const MountOptions& options) {
  // Outlives the file system, whose rollback callback refers to it.
  Server server(options.cache_timeout);
  const auto handle_rollback = [&](const RollbackNotice& notice) {
    spdlog::error("a crash undid unsynced changes: failure_epoch={}", notice.failure_epoch);
    server.handle_rollback();
  };
  MINITX_ASSIGN_OR_RETURN(const auto file_system, make_status_or(fs::FileSystem::open(
                                                      client, {.ack = options.ack,
                                                               .timeout = options.timeout,
                                                               .use_background_thread = false,
                                                               .format = fs::FormatOptions(),
                                                               .on_rollback = handle_rollback})));
  server.attach(*file_system);
  Dispatcher dispatcher = {server};
  const Status status = serve_requests(client, dispatcher, options);
  const fs::Result<> shut_down = file_system->wait(server.shut_down());
  return status.ok() ? make_status(shut_down.error()) : status;
}

}  // namespace minitx::mount
