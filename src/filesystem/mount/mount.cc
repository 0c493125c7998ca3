// One thread reads requests from the kernel, runs any number of them at once and sends the replies.
// A hand-over to another thread would add a wake-up to each request.
#include "mount/mount.h"

#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>

#include "base/errors.h"
#include "mount/fuse_kernel.h"
#include "mount/init_flags.h"
#include "mount/mount_point.h"
#include "mount/operations.h"
#include "mount/request_loop.h"
#include "mount/server.h"
#include "mount/signals.h"
#include "mount/watchdog.h"
#include "runtime/tcp_network.h"

namespace minitx::mount {
namespace {

constexpr Duration kPeriodicTaskInterval = std::chrono::milliseconds(100);
// An abandoned update blocks its inodes until its outcome is known, however long that takes.
constexpr Duration kOutcomeTimeout = std::chrono::years(10);

class SystemClock final : public Clock {
 public:
  explicit SystemClock(fs::FileSystem& file_system) : library_(file_system) {}

  Time get_time() const override { return std::chrono::steady_clock::now(); }
  Task<> sleep_for(Duration delay) override { return library_.sleep_for(delay); }

 private:
  fs::MountInterface library_;
};

bool has_running_tasks(const SessionData& data) {
  return !data.server.context.requests.is_empty() || data.kernel.has_jobs();
}

Status serve_until_stopped(Client& client, const SessionData& data, fuse_session& session) {
  Context& context = data.server.context;
  const auto stop_serving = [&] {
    data.kernel.stop_jobs();
    if (std::exchange(context.is_stopping, true)) return;
    context.library.limit_outcome_waits(Server::kStopTimeout);
  };
  Clock::Time next_periodic_time;
  Status status = run_request_loop(client, session, [&] {
    if (const Clock::Time now = context.clock.get_time(); now >= next_periodic_time) {
      next_periodic_time = now + kPeriodicTaskInterval;
      data.server.run_periodic_tasks();
      data.kernel.run_periodic_tasks();
    }
    if (is_stop_requested()) stop_serving();
    return context.is_stopping && !data.kernel.has_jobs();
  });
  stop_serving();
  const Clock::Time deadline = context.clock.get_time() + 2 * Server::kStopTimeout;
  while (has_running_tasks(data) && context.clock.get_time() < deadline) {
    client.poll(kPeriodicTaskInterval);
    data.server.run_periodic_tasks();
    data.kernel.stop_jobs();
  }
  return status;
}

Status mount_and_serve(Client& client, SessionData data, const FileDescriptor& directory,
                       const MountOptions& options) {
  const fuse_lowlevel_ops operations = make_operations();
  std::string program = "minitx";
  std::string mount_options = "-ofsname=minitx,subtype=minitx,default_permissions,noatime";
  if (options.allows_other_users) mount_options += ",allow_other";
  std::array<char*, 2> argument_values = {program.data(), mount_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      fuse_session_new(&arguments, &operations, sizeof(operations), &data), fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  if (!session) return {StatusCode::kIoError, "cannot create a FUSE session"};
  install_stop_handlers();
  if (fuse_session_mount(session.get(), get_mount_target(directory).c_str()) != 0) {
    return make_error(StatusCode::kIoError, "cannot mount: mount_point={}", options.mount_point);
  }
  const std::optional<dev_t> device_number = find_device_number(directory);
  Status status =
      data.kernel.attach_session(*session, {options.mount_point, device_number.value_or(0)});
  if (!add_init_flags(*session)) {
    status = {StatusCode::kIoError, "cannot set the I/O functions of the FUSE session"};
  }
  if (status.ok()) {
    const Watchdog watchdog(options.mount_point, device_number);
    install_core_dump_handlers(fuse_session_fd(session.get()));
    spdlog::info("mounted: mount_point={}", options.mount_point);
    status = serve_until_stopped(client, data, *session);
  }
  // libfuse unmounts the topmost mount. After a lazy unmount, that can be another file system.
  if (find_device_number(directory) == device_number) fuse_session_unmount(session.get());
  if (has_running_tasks(data)) {
    // The library cannot be destroyed during an operation. Other clients will expire this one.
    spdlog::warn("exiting while operations wait for a node: mount_point={}", options.mount_point);
    spdlog::default_logger()->flush();
    std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  return status;
}

}  // namespace

Status run_mount(Client& client, const FileDescriptor& directory, MountOptions options) {
  raise_descriptor_limit();
  MINITX_ASSIGN_OR_RETURN(
      const auto file_system,
      make_status_or(fs::FileSystem::open(client, {.ack = Acknowledgment::kDurable,
                                                   .timeout = options.timeout,
                                                   .outcome_timeout = kOutcomeTimeout,
                                                   .client_timeout = options.client_timeout,
                                                   .use_background_thread = false,
                                                   .format = fs::FormatOptions()})));
  // With a pin, even an idle mount soon notices when the process that reclaims space has died.
  MINITX_RETURN_IF_ERROR(
      make_status(file_system->wait(file_system->pin(file_system->get_root())).error()));
  MINITX_ASSIGN_OR_RETURN(
      const fs::Attributes root,
      make_status_or(file_system->wait(file_system->get_attributes(file_system->get_root()))));
  SystemClock clock(*file_system);
  FuseKernel kernel(client);
  Server server(*file_system, options, kernel, clock, root);
  // After the mount, "." would still name the covered directory.
  options.mount_point = resolve_path(directory);
  return mount_and_serve(client, {server, kernel}, directory, options);
}

}  // namespace minitx::mount
