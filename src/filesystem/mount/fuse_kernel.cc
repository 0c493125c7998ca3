#include "mount/fuse_kernel.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "mount/fuse_replies.h"
#include "mount/signals.h"
#include "mount/thread_status.h"

namespace minitx::mount {
namespace {

// A helper that takes longer probably waits for a lock of the request that awaits it.
constexpr Duration kHelperTimeout = std::chrono::seconds(2);
// A helper's open usually arrives within this time, unless it waits for a listener of fanotify.
constexpr Duration kOpenTimeout = std::chrono::milliseconds(20);
constexpr Duration kDirectoryLockTimeout = std::chrono::milliseconds(100);

// FUSE_NOTIFY_STORE extends the file to the end of its data before it copies the data, and ignores
// a length of 0. The buffer is unreadable, so the call stores no byte and ends with EFAULT.
void send_size_notification(int descriptor, FuseNodeId node_id, uint64_t size) {
  struct Notification {
    fuse_out_header header;
    fuse_notify_store_out arguments;
  } notification = {{.len = sizeof(Notification) + 1, .error = FUSE_NOTIFY_STORE},
                    {.nodeid = node_id, .offset = size - 1, .size = 1}};
  const std::array<iovec, 2> pieces = {{{&notification, sizeof(notification)}, {nullptr, 1}}};
  std::ignore = writev(descriptor, pieces.data(), pieces.size());
}

}  // namespace

// A job's thread, its timer and the awaiting coroutine share this state.
struct FuseKernel::JobState {
  void resume_waiter(bool job_result) {
    if (!waiter) return;
    result = job_result;
    std::exchange(waiter, {}).resume();
  }

  // This is cleared once the job can wait only for page fills.
  std::atomic<bool> may_deadlock = true;
  // The job's thread, from the start of its open.
  std::atomic<pid_t> opening_thread_id = -1;
  std::coroutine_handle<> waiter;
  bool result = false;
};

Status FuseKernel::attach_session(fuse_session& session, MountLocation location) {
  session_ = &session;
  location_ = std::move(location);
  return threads_.add_thread();
}

void FuseKernel::stop_jobs() {
  is_stopped_ = true;
  const std::scoped_lock lock(lease_waiter_mutex_);
  for (const pid_t thread_id : lease_waiter_ids_) interrupt_thread(thread_id);
}

void FuseKernel::run_periodic_tasks() {
  guards_.close_unused_guards(threads_);
  guards_.close_clone(threads_);
}

bool FuseKernel::is_helper_request(fuse_req_t request) const {
  return has_jobs() && tgkill(getpid(), fuse_req_ctx(request)->pid, 0) == 0;
}

FuseNodeId FuseKernel::find_renamed_node_id(fuse_req_t request) const {
  for (const RunningRename& rename : renames_) {
    if (rename.thread_id == fuse_req_ctx(request)->pid) return rename.node_id;
  }
  return 0;
}

void FuseKernel::record_open(fuse_req_t request, FuseNodeId node_id) {
  const auto job = opening_jobs_.find(node_id);
  if (job == opening_jobs_.end() || job->second->opening_thread_id < 0) return;
  if (job->second->opening_thread_id == fuse_req_ctx(request)->pid) {
    job->second->may_deadlock = false;
  } else {
    // Before the helper's open, a listener of fanotify opens the file, and that waits for the job.
    limit_job(job->second, kOpenTimeout);
  }
}

bool FuseKernel::send_reply(RequestId request_id, const Reply& reply) {
  auto* const request = static_cast<fuse_req_t>(request_id);
  if (const auto* values = std::get_if<AttributesReply>(&reply); values != nullptr && has_jobs())
    helper_replies_.record_reply(fuse_req_ctx(request)->pid, values->attributes);
  return send_fuse_reply(request, reply);
}

bool FuseKernel::is_interrupted(RequestId request_id) const {
  return fuse_req_interrupted(static_cast<fuse_req_t>(request_id)) != 0;
}

std::optional<uint32_t> FuseKernel::find_process_id(ThreadId thread_id) const {
  return mount::find_process_id(thread_id);
}

std::optional<bool> FuseKernel::find_fatal_signal(ThreadId thread_id) const {
  return mount::find_fatal_signal(thread_id);
}

std::optional<uint64_t> FuseKernel::find_capabilities(ThreadId thread_id) const {
  return mount::find_capabilities(thread_id);
}

Task<JournalUse> FuseKernel::find_journal_use(ThreadId thread_id) {
  JournalUse use = JournalUse::kNone;
  const Job job = [&](JobState&) {
    use = mount::find_journal_use(thread_id, location_.device_number);
    return true;
  };
  co_await run_job(job, std::nullopt);
  co_return use;
}

void FuseKernel::expire_attributes(FuseNodeId node_id) {
  // With a negative offset, the call leaves the pages alone and does not block.
  fuse_lowlevel_notify_inval_inode(session_, node_id, -1, 0);
}

void FuseKernel::limit_job(std::shared_ptr<JobState> state, Duration timeout) {
  client_.schedule_callback(timeout, [state = std::move(state)] {
    if (state->may_deadlock) state->resume_waiter(false);
  });
}

Task<bool> FuseKernel::run_job(Job job, std::optional<Duration> timeout) {
  return run_job(std::move(job), timeout, std::make_shared<JobState>());
}

Task<bool> FuseKernel::run_job(Job job, std::optional<Duration> timeout,
                               std::shared_ptr<JobState> state) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> waiter) { state.waiter = waiter; }
    JobState& state;
  };
  if (is_stopped_) co_return false;
  ++job_count_;
  threads_.start_job([this, state, job = std::move(job)] {
    client_.schedule_callback(Duration::zero(), [this, state, result = job(*state)] {
      --job_count_;
      state->resume_waiter(result);
    });
  });
  if (timeout) limit_job(state, *timeout);
  co_await Awaiter{{}, *state};
  co_return state->result;
}

Task<bool> FuseKernel::run_helper(NodeLocation location, Action action, Duration timeout) {
  return run_job([this, location = std::move(location), action = std::move(action)](
                     JobState&) { return run_on_node(location_, location, action); },
                 timeout);
}

Task<> FuseKernel::run_notification(std::function<void()> notify) {
  const Job job = [&notify](JobState&) {
    notify();
    return true;
  };
  const bool is_sent = co_await run_job(job, std::nullopt);
  if (!is_sent) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  co_return kDone;
}

Task<> FuseKernel::correct_pages(NodeLocation location, Job job, std::shared_ptr<JobState> state,
                                 std::function<void()> notify) {
  if (!location.has_readers) {
    notify();
    co_return kDone;
  }
  const bool is_corrected = co_await run_job(job, kHelperTimeout, state);
  if (!is_corrected) co_await run_notification(notify);
  co_return kDone;
}

Task<> FuseKernel::invalidate_pages(NodeLocation location) {
  // The caller can hold an inode lock that the holder of the root directory's lock awaits.
  location.may_use_alias = false;
  const FuseNodeId id = location.id;
  const Job job = [this, location](JobState& state) {
    return run_on_node(location_, location, [&](int descriptor) {
      state.opening_thread_id = gettid();
      return drop_pages(descriptor);
    });
  };
  const std::function<void()> notify = [this, id] {
    fuse_lowlevel_notify_inval_inode(session_, id, 0, 0);
  };
  const auto state = std::make_shared<JobState>();
  opening_jobs_[id] = state;
  const absl::Cleanup erase_job = [this, id] { opening_jobs_.erase(id); };
  co_return co_await correct_pages(location, job, state, notify);
}

Task<> FuseKernel::raise_size(NodeLocation location, uint64_t size) {
  location.may_use_alias = false;  // As in invalidate_pages.
  const FuseNodeId id = location.id;
  const Job job = [this, location](JobState& state) {
    return run_on_node(location_, location, [&](int descriptor) {
      state.may_deadlock = false;
      return stat_until_applied(descriptor, helper_replies_);
    });
  };
  return correct_pages(std::move(location), job, std::make_shared<JobState>(), [this, id, size] {
    send_size_notification(fuse_session_fd(session_), id, size);
  });
}

Task<bool> FuseKernel::fetch_attributes(NodeLocation location) {
  const Action action = [this](int descriptor) {
    return stat_until_applied(descriptor, helper_replies_);
  };
  return run_helper(std::move(location), action, kHelperTimeout);
}

Task<bool> FuseKernel::force_attributes(NodeLocation location) {
  return run_helper(std::move(location), send_empty_setattr, kHelperTimeout);
}

Task<> FuseKernel::break_leases(NodeLocation location) {
  location.may_use_alias = false;  // As in invalidate_pages.
  const Job job = [this, location](JobState& state) {
    return run_on_node(location_, location, [&](int descriptor) {
      if (!start_lease_break(descriptor)) return true;
      state.may_deadlock = false;
      std::unique_lock lock(lease_waiter_mutex_);
      lease_waiter_ids_.insert(gettid());
      lock.unlock();
      const bool is_broken = wait_for_lease_break(descriptor);
      lock.lock();
      lease_waiter_ids_.erase(gettid());
      return is_broken;
    });
  };
  co_await run_job(job, kHelperTimeout);
  co_return kDone;
}

Task<> FuseKernel::deny_write_leases(FuseNodeId node_id) {
  const std::function<bool()> open_guard = guards_.add_guard(location_, node_id);
  const fs::KeyedMutex::Guard lock = co_await guard_mutex_.acquire(node_id);
  if (!open_guard) co_return kDone;
  const Job job = [open_guard](JobState&) { return open_guard(); };
  co_await run_job(job, kHelperTimeout);
  co_return kDone;
}

void FuseKernel::allow_write_leases(FuseNodeId node_id) {
  guards_.remove_guard(node_id);
  guards_.close_unused_guards(threads_);
}

Task<bool> FuseKernel::is_directory_unlocked(NodeLocation location) {
  return run_helper(std::move(location), probe_directory_lock, kDirectoryLockTimeout);
}

Task<PathState> FuseKernel::look_up_path(NodeLocation location) {
  PathState state = PathState::kUnreachable;
  const Job job = [&](JobState&) {
    state = walk_path(location_, location);
    return true;
  };
  co_await run_job(job, std::nullopt);
  co_return state;
}

Task<> FuseKernel::rename_dentry(DentryRename rename) {
  const auto running = renames_.emplace(renames_.end());
  running->node_id = rename.node_id;
  const Job job = [&](JobState&) { return send_rename(location_, rename, running->thread_id); };
  co_await run_job(job, std::nullopt);
  renames_.erase(running);
  co_return kDone;
}

Task<bool> FuseKernel::drop_unused_names() {
  return run_job(
      [this](JobState&) {
        return run_on_node(location_, {.id = kRootNodeId}, shrink_dentry_cache);
      },
      std::nullopt);
}

Task<> FuseKernel::drop_names(std::vector<Name> names) {
  return run_notification([this, names = std::move(names)] {
    for (const Name& name : names) {
      fuse_lowlevel_notify_inval_entry(session_, name.parent_id, name.name.c_str(),
                                       name.name.size());
    }
  });
}

}  // namespace minitx::mount
