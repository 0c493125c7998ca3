// One thread reads requests from the kernel, runs any number of them at once and sends the replies.
// A hand-over to another thread would add a wake-up to each request.
#include "mount/mount.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <csignal>

#include "base/errors.h"
#include "fs/status.h"
#include "mount/direct_io.h"
#include "mount/mount_point.h"
#include "mount/operations.h"
#include "mount/request_loop.h"
#include "mount/server.h"
#include "mount/watchdog.h"

namespace minitx::mount {
namespace {

constexpr Duration kPeriodicTaskInterval = std::chrono::milliseconds(100);

std::atomic<bool> is_stop_requested = false;

// libfuse's handlers would end the session at once, while an invalidation needs further requests.
void install_signal_handlers() {
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) {
    if (std::signal(number, [](int) { is_stop_requested = true; }) == SIG_IGN) {
      std::signal(number, SIG_IGN);
    }
  }
  std::signal(SIGPIPE, SIG_IGN);
}

Status serve_until_stopped(Client& client, Server& server, fuse_session& session,
                           Duration timeout) {
  KernelCache& kernel_cache = server.get_kernel_cache();
  MINITX_RETURN_IF_ERROR(kernel_cache.attach(session));
  auto next_periodic_time = std::chrono::steady_clock::now();
  Status status = run_request_loop(client, session, [&] {
    if (const auto now = std::chrono::steady_clock::now(); now >= next_periodic_time) {
      next_periodic_time = now + kPeriodicTaskInterval;
      server.run_periodic_tasks();
    }
    if (is_stop_requested) server.stop();
    return is_stop_requested && !kernel_cache.is_busy();
  });
  server.stop();
  server.cancel_writebacks();
  while (!server.get_requests().is_empty()) {
    client.poll(kPeriodicTaskInterval);
    server.get_requests().abandon_requests(timeout);
  }
  return status;
}

Status mount_and_serve(Client& client, Server& server, const MountOptions& options) {
  const fuse_lowlevel_ops operations = make_operations();
  std::string program = "minitx";
  std::string mount_options = "-ofsname=minitx,subtype=minitx,default_permissions,noatime";
  if (options.allows_other_users) mount_options += ",allow_other";
  std::array<char*, 2> argument_values = {program.data(), mount_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      fuse_session_new(&arguments, &operations, sizeof(operations), &server), fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  if (!session) return {StatusCode::kIoError, "cannot create a FUSE session"};
  install_signal_handlers();
  if (fuse_session_mount(session.get(), options.mount_point.c_str()) != 0) {
    return make_error(StatusCode::kIoError, "cannot mount: mount_point={}", options.mount_point);
  }
  const std::optional<dev_t> device_number = find_device_number(options.mount_point);
  server.set_device_number(device_number.value_or(0));
  Status status = {StatusCode::kIoError, "cannot set the I/O functions of the FUSE session"};
  if (request_direct_io_mappings(*session)) {
    const Watchdog watchdog(options.mount_point);
    spdlog::info("mounted: mount_point={}", options.mount_point);
    status = serve_until_stopped(client, server, *session, options.timeout);
  }
  // libfuse unmounts by path. After a lazy unmount, another file system can be there.
  if (find_device_number(options.mount_point) == device_number) fuse_session_unmount(session.get());
  return status;
}

}  // namespace

Status run_mount(Client& client, MountOptions options) {
  // After the mount, "." would still name the covered directory.
  options.mount_point = resolve_path(options.mount_point);
  MINITX_ASSIGN_OR_RETURN(
      const auto file_system,
      make_status_or(fs::FileSystem::open(client, {.ack = Acknowledgment::kDurable,
                                                   .timeout = options.timeout,
                                                   .client_timeout = options.client_timeout,
                                                   .use_background_thread = false,
                                                   .format = fs::FormatOptions()})));
  // With a pin, even an idle mount soon notices when the process that reclaims space has died.
  MINITX_RETURN_IF_ERROR(
      make_status(file_system->wait(file_system->pin(file_system->get_root())).error()));
  Server server(*file_system, options);
  return mount_and_serve(client, server, options);
}

}  // namespace minitx::mount
