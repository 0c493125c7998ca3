// The Kernel of a real mount. Each correction uses helper_calls.h, or a notification if that cannot
// block or the node is unreachable.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <set>

#include "fs/mount_interface.h"
#include "minitx/client.h"
#include "mount/helper_calls.h"
#include "mount/kernel.h"
#include "mount/notifier_pool.h"
#include "mount/write_lease_guards.h"

namespace minitx::mount {

class FuseKernel final : public Kernel {
 public:
  explicit FuseKernel(Client& client) : client_(client) {}

  // Call before the first request.
  Status attach_session(fuse_session& session, MountLocation location);
  // Makes further tasks fail, and ends the waits for leases. Until !has_jobs(), requests must be
  // served, and this call must be repeated periodically.
  void stop_jobs();
  bool has_jobs() const { return job_count_ > 0; }
  // Call about every 100 ms.
  void run_periodic_tasks();
  // Returns whether HelperService must answer the request.
  bool is_helper_request(fuse_req_t request) const;
  // Returns the node of the rename_dentry whose rename has caused the request, or 0.
  FuseNodeId find_renamed_node_id(fuse_req_t request) const;
  // Call at each FUSE_OPEN.
  void record_open(fuse_req_t request, FuseNodeId node_id);

  bool send_reply(RequestId request_id, const Reply& reply) override;
  bool is_interrupted(RequestId request_id) const override;
  std::optional<uint32_t> find_process_id(ThreadId thread_id) const override;
  std::optional<bool> find_fatal_signal(ThreadId thread_id) const override;
  std::optional<uint64_t> find_capabilities(ThreadId thread_id) const override;
  Task<JournalUse> find_journal_use(ThreadId thread_id) override;
  void expire_attributes(FuseNodeId node_id) override;
  Task<> invalidate_pages(NodeLocation location) override;
  Task<> raise_size(NodeLocation location, uint64_t size) override;
  Task<bool> fetch_attributes(NodeLocation location) override;
  Task<bool> force_attributes(NodeLocation location) override;
  Task<> break_leases(NodeLocation location) override;
  Task<> deny_write_leases(FuseNodeId node_id) override;
  void allow_write_leases(FuseNodeId node_id) override;
  Task<bool> is_directory_unlocked(NodeLocation location) override;
  Task<PathState> look_up_path(NodeLocation location) override;
  Task<> rename_dentry(DentryRename rename) override;
  Task<bool> drop_unused_names() override;
  Task<> drop_names(std::vector<Name> names) override;

 private:
  struct JobState;
  using Job = std::function<bool(JobState& state)>;
  using Action = std::function<bool(int descriptor)>;
  struct RunningRename {
    FuseNodeId node_id = 0;
    std::atomic<pid_t> thread_id = -1;
  };

  // Runs `job` on another thread, and returns its result. If the job may still deadlock after
  // `timeout`, this returns false, and the job goes on.
  Task<bool> run_job(Job job, std::optional<Duration> timeout);
  Task<bool> run_job(Job job, std::optional<Duration> timeout, std::shared_ptr<JobState> state);
  // Ends the wait for the job after `timeout`, if it may then still deadlock.
  void limit_job(std::shared_ptr<JobState> state, Duration timeout);
  Task<bool> run_helper(NodeLocation location, Action action, Duration timeout);
  // Runs `job`, or else `notify`.
  Task<> correct_pages(NodeLocation location, Job job, std::shared_ptr<JobState> state,
                       std::function<void()> notify);
  Task<> run_notification(std::function<void()> notify);

  Client& client_;
  HelperReplies helper_replies_;
  fuse_session* session_ = nullptr;
  MountLocation location_;
  uint32_t job_count_ = 0;
  bool is_stopped_ = false;
  std::list<RunningRename> renames_;
  // The jobs of invalidate_pages, of which KernelCache runs one for each node.
  absl::flat_hash_map<FuseNodeId, std::shared_ptr<JobState>> opening_jobs_;
  // The threads in wait_for_lease_break.
  std::mutex lease_waiter_mutex_;
  std::set<pid_t> lease_waiter_ids_;
  WriteLeaseGuards guards_;
  fs::KeyedMutex guard_mutex_;  // By node id.
  NotifierPool threads_;
};

}  // namespace minitx::mount
