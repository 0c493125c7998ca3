#include "mount/server.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "base/durations.h"
#include "fs/contents.h"
#include "fs/errors.h"
#include "fs/leases.h"
#include "fs/liveness.h"
#include "fs/volume.h"
#include "minitx/fs/parallel.h"
#include "mount/attributes.h"
#include "mount/permissions.h"

namespace minitx::mount {
namespace {

using fs::kDone;

constexpr Duration kForgetTimeout = std::chrono::seconds(1);
constexpr Duration kLoweringTimeout = std::chrono::seconds(1);
constexpr Duration kReclaimTimeout = std::chrono::seconds(5);
constexpr Duration kMappingRevalidationInterval = std::chrono::milliseconds(500);
constexpr size_t kMaxRunningRevalidationCount = 16;
// An unavailable node must not keep locks on other nodes from being granted.
constexpr Duration kOtherFilesTimeout = std::chrono::seconds(1);

// Makes the kernel request the size of a file. Returns whether its own size is then no larger, or
// std::nullopt on an error.
std::optional<bool> fetch_kernel_size(const std::string& path) {
  struct statx reported = {};
  struct statx cached = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE, &reported) != 0 ||
      statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &cached) != 0) {
    return std::nullopt;
  }
  return cached.stx_size <= reported.stx_size;
}

}  // namespace

Server::Server(fs::FileSystem& file_system, const MountOptions& options)
    : file_system_(file_system),
      options_(options),
      nodes_(file_system.get_root()),
      kernel_cache_(file_system.get_volume().channel),
      writebacks_([this](QueuedWriteback writeback) {
        requests_.start_request(writeback.handle, [&](Request& request) {
          return write_back(request, std::move(writeback));
        });
      }),
      reclaims_(file_system.get_volume().channel) {
  file_system.get_volume().state.takes_leases = true;
}

bool Server::is_removal_race(const fs::Error& error) const {
  return error.number == ESTALE && options_.cache_timeout == Duration::zero();
}

Task<> Server::drop_lookups(NodePointer node, uint64_t lookup_count) {
  if (!nodes_.drop_lookups(*node, lookup_count)) co_return kDone;
  co_return co_await reclaims_.run_reclaim(file_system_.unpin(node->get_inode()));
}

Task<> Server::forget(Request& request, fuse_ino_t node_id, uint64_t lookup_count) {
  request.send_reply([](fuse_req_t handle) {
    fuse_reply_none(handle);
    return 0;
  });
  return drop_lookups(nodes_.get_node(node_id), lookup_count);
}

Task<> Server::refresh_attributes(NodePointer node, bool omits_fence) {
  const auto stage = [&](fs::Transaction& transaction) {
    if (omits_fence) transaction.omit_fence();
    return fs::read_attributes(transaction, node->get_inode());
  };
  const auto attributes = co_await fs::run_transaction(file_system_.get_volume(), stage).capture();
  if (attributes.ok()) {
    node->update_attributes(*attributes);
  } else if (is_removal_race(attributes.error())) {
    node->attributes.link_count = 0;
  } else {
    co_return attributes.error();
  }
  co_return kDone;
}

Task<> Server::check_access(Request& request, NodePointer node, uint32_t mask) {
  if (!node->needs_permission_checks ||
      get_access(request.get_caller(), node->attributes, mask) != Access::kDenied) {
    co_return kDone;
  }
  co_return fs::make_errno(EACCES, "user_id={} lacks access_mask={} to inode_number={}",
                           request.get_caller().uid, mask, node->get_inode().number);
}

Task<> Server::drain_writebacks(NodePointer node) {
  while (node->running_writeback_count > 0) {
    co_await file_system_.get_volume().channel.sleep_for(std::chrono::milliseconds(1));
  }
  co_return kDone;
}

Task<> Server::wait_for_writebacks(NodePointer node) {
  if (node->unfinished_writeback_count == 0) co_return kDone;
  const fs::KeyedMutex::Guard guard = co_await version_mutex_.acquire(node->id);
  co_return co_await drain_writebacks(node);
}

Task<uint64_t> Server::read_page_version(NodePointer node, bool omits_fence) {
  const fs::KeyedMutex::Guard guard = co_await version_mutex_.acquire(node->id);
  co_await drain_writebacks(node);
  const fs::Result<> refreshed = co_await refresh_attributes(node, omits_fence).capture();
  if (!refreshed.ok()) co_return refreshed.error();
  co_return node->attributes.data_version - node->writeback_version_sum;
}

Task<fs::Attributes> Server::refresh_kernel_cache(NodePointer node, bool precedes_reply,
                                                  bool omits_fence) {
  const Clock::time_point start_time = Clock::now();
  if (fs::Volume& volume = file_system_.get_volume();
      !omits_fence && volume.state.has_granted_lock()) {
    // This may need another node, for which no other refresh must wait.
    co_await fs::load_fence(volume, node->get_inode().get_node_id(),
                            volume.channel.make_deadline());
  }
  const fs::KeyedMutex::Guard guard = co_await refresh_mutex_.acquire(node->id);
  if (Clock::now() - std::max(start_time, node->invalidation_progress_time) >= options_.timeout) {
    co_return fs::make_errno(ETIMEDOUT, "earlier reads of inode_number={} took the whole timeout",
                             node->get_inode().number);
  }
  const uint64_t truncation_count = node->kernel_size.finished_truncation_count;
  const auto lease = fs::find_own_lease(file_system_.get_volume(), node->get_inode());
  const uint64_t page_version = co_await read_page_version(node, omits_fence);
  const fs::Attributes attributes = node->attributes;
  // Only the reply can lower the size, which also drops the pages. An invalidation would make the
  // kernel discard it.
  if (precedes_reply && attributes.size < node->kernel_size.outdated_size) co_return attributes;
  co_await kernel_cache_.raise_size(node, attributes.size, truncation_count);
  co_await kernel_cache_.revalidate_pages(node, page_version);
  node->page_lease = lease;
  // If the kernel processed an older reply late, it would discard the next one.
  if (!precedes_reply && attributes.size < node->kernel_size.max_reply_size) {
    kernel_cache_.invalidate_attributes(*node);
  }
  co_return attributes;
}

void Server::reply_attributes(Request& request, Node& node,
                              const fs::Attributes& attributes) const {
  node.kernel_size.record_reply(attributes.size);
  node.kernel_size.outdated_size = 0;
  const struct stat values = make_stat(attributes);
  request.send_reply(fuse_reply_attr, &values, to_seconds(options_.cache_timeout));
}

Task<> Server::lower_kernel_size(NodePointer node, std::vector<pid_t> thread_ids,
                                 Duration timeout) {
  KernelSize& kernel_size = node->kernel_size;
  if (kernel_size.confirmed_reduction_count == kernel_size.reduction_count) co_return kDone;
  std::optional<bool> is_lowered = false;
  const FileLocation location = get_file_location(*node, std::move(thread_ids));
  const std::function<void()> fetch_size = [&] {
    is_lowered.reset();
    try_file_paths(location, [&](const std::string& path) {
      is_lowered = fetch_kernel_size(path);
      return is_lowered.has_value();
    });
  };
  const Clock::time_point start_time = Clock::now();
  while (is_lowered == false && Clock::now() - start_time < timeout) {
    const uint64_t reduction_count = kernel_size.reduction_count;
    // The end of a write would extend the kernel's size again.
    const bool is_final =
        kernel_size.waiting_write_count == 0 && !node->delivery.has_unprocessed_write_reply();
    co_await kernel_cache_.run_on_other_thread(fetch_size);
    if (is_lowered == true && is_final) kernel_size.confirmed_reduction_count = reduction_count;
  }
  co_return kDone;
}

std::vector<pid_t> Server::list_opener_thread_ids(const Node& node) const {
  std::set<pid_t> thread_ids;
  for (const auto& entry : handles_) {
    if (entry.second->node.get() == &node) thread_ids.insert(entry.second->opener_thread_id);
  }
  return {thread_ids.begin(), thread_ids.end()};
}

Task<> Server::reset_kernel_size(NodePointer node) {
  KernelSize& kernel_size = node->kernel_size;
  const auto is_needed = [&] {
    if (kernel_size.forced_size < node->attributes.size) return true;
    // The reply to a truncation that has not been undercut sets the size itself.
    return kernel_size.confirmed_reduction_count != kernel_size.reduction_count &&
           node->open_count > 0 &&
           node->attributes.size < kernel_size.waiting_truncation_size.value_or(UINT64_MAX);
  };
  if (!is_needed()) co_return kDone;
  const fs::KeyedMutex::Guard guard = co_await size_reset_mutex_.acquire(node->id);
  if (!is_needed()) co_return kDone;
  const FileLocation location = get_file_location(*node, list_opener_thread_ids(*node));
  bool is_reset = false;
  // This chown changes nothing. The kernel sends its request under the inode's lock, and never
  // discards the size in the reply.
  const std::function<void()> request_size = [&] {
    is_reset = try_file_paths(
        location, [](const std::string& path) { return chown(path.c_str(), -1, -1) == 0; });
  };
  kernel_size.awaits_reset = true;
  (void)co_await kernel_cache_.run_on_other_thread(request_size).capture();
  if (!is_reset) (void)co_await kernel_cache_.wait_for_inode_lock(node).capture();
  kernel_size.awaits_reset = false;
  if (std::exchange(kernel_size.is_being_reset, false)) ++kernel_size.finished_truncation_count;
  if (!is_reset) co_return co_await lower_kernel_size(node, location.thread_ids, kLoweringTimeout);
  kernel_size.confirmed_reduction_count = kernel_size.reset_reduction_count;
  co_return kDone;
}

Task<> Server::wait_for_forced_size(NodePointer node, Duration timeout) {
  const uint64_t size = node->attributes.size;
  const auto is_pending = [&] {
    const KernelSize& kernel_size = node->kernel_size;
    return (kernel_size.is_being_reset ? kernel_size.min_size : kernel_size.forced_size) <
           std::min(size, node->attributes.size);
  };
  if (is_pending()) requests_.start_background_task(reset_kernel_size(node));
  const Clock::time_point deadline = Clock::now() + timeout;
  while (is_pending() && Clock::now() < deadline) {
    co_await file_system_.get_volume().channel.sleep_for(std::chrono::microseconds(200));
  }
  co_return kDone;
}

Task<> Server::reply_to_size_reset(Request& request, NodePointer node) {
  KernelSize& kernel_size = node->kernel_size;
  kernel_size.is_being_reset = true;
  co_await refresh_attributes(node, /*omits_fence=*/true);
  co_await kernel_cache_.wait_for_raised_size(node);
  if (request.is_abandoned()) co_return kDone;
  kernel_size.pending_min_size = kernel_size.max_size = node->attributes.size;
  kernel_size.reset_reduction_count = kernel_size.reduction_count;
  reply_attributes(request, *node, node->attributes);
  co_return kDone;
}

Task<> Server::get_attributes(Request& request, fuse_ino_t node_id, bool has_handle) {
  request.allow_interruption();
  const NodePointer node = nodes_.get_node(node_id);
  request.set_file(node->id);
  const pid_t thread_id = request.get_caller().pid;
  rename_sources_.erase_source(thread_id);
  if (node->is_regular_file() && node->open_count > 0 &&
      !node->delivery.awaits_getattr(thread_id) && !is_own_thread(thread_id)) {
    node->delivery.record_request(thread_id);
    const fs::Attributes attributes = co_await refresh_kernel_cache(node, /*precedes_reply=*/true);
    if (has_handle) co_await lower_kernel_size(node, std::vector(1, thread_id), options_.timeout);
    // A permission check can run under the inode's lock.
    if (!has_handle)
      co_await wait_for_forced_size(node, std::min(kLoweringTimeout, options_.timeout / 2));
    reply_attributes(request, *node, attributes);
  } else if (node->id == FUSE_ROOT_ID && is_own_thread(thread_id)) {
    // try_file_paths must not depend on the root's node.
    const struct stat values = make_stat(node->attributes);
    request.send_reply(fuse_reply_attr, &values, 0.0);
  } else {
    co_await refresh_attributes(node);
    if (has_handle) co_await lower_kernel_size(node, std::vector(1, thread_id), options_.timeout);
    node->delivery.record_getattr_reply(thread_id);
    reply_attributes(request, *node, node->attributes);
  }
  co_return kDone;
}

Task<> Server::set_attributes(Request& request, fuse_ino_t node_id, fs::AttributeChanges changes,
                              bool has_handle, bool has_explicit_time) {
  const NodePointer node = nodes_.get_node(node_id);
  request.set_file(node->id);
  node->kernel_size.record_locked_request();
  if (is_own_thread(request.get_caller().pid))
    co_return co_await reply_to_size_reset(request, node);
  node->delivery.record_request(request.get_caller().pid);
  if (changes.size && !has_handle) co_await check_access(request, node, W_OK);
  const bool changes_times = !changes.size && (changes.access_time || changes.modification_time);
  if (request.get_caller().uid != 0 && (changes_times || changes.size || changes.permissions ||
                                        changes.user_id || changes.group_id)) {
    // The kernel requests no attributes for its checks of the owner and the set-id bits.
    co_await refresh_attributes(node);
    // A truncation has a mode only to clear those bits, and its other bits may be outdated.
    if (changes.size) changes.permissions.reset();
    if (node->needs_permission_checks &&
        is_change_denied(request.get_caller(), node->attributes, changes)) {
      co_return fs::make_errno(EPERM, "user_id={} does not own inode_number={}",
                               request.get_caller().uid, node->get_inode().number);
    }
    if (node->needs_permission_checks && changes_times) {
      if (const int error_number =
              check_time_change(request.get_caller(), node->attributes, has_explicit_time)) {
        co_return fs::make_errno(error_number,
                                 "user_id={} may not change the times of inode_number={}",
                                 request.get_caller().uid, node->get_inode().number);
      }
    }
    const uint32_t cleared_mode = node->attributes.mode & ~get_set_id_bits(node->attributes.mode);
    // The kernel sends this mode before a write, in the name of any user.
    const bool clears_bits =
        node->is_regular_file() && request.get_caller().uid != node->attributes.user_id &&
        changes.permissions && ((*changes.permissions ^ cleared_mode) & ALLPERMS) == 0;
    if (clears_bits) changes.permissions.reset();
    if (clears_bits || changes.size) co_await clear_set_id_bits(request, node);
  }
  if (changes.modification_time && !changes.size) {
    co_await kernel_cache_.record_time_change(node);
    co_await wait_for_writebacks(node);
  }
  const fs::Result<> changed =
      co_await run_update(request, file_system_.set_attributes(node->get_inode(), changes), node)
          .capture();
  // No mount frees an open file, so an expiry of this mount has lost it.
  const bool is_open_file = node->is_regular_file() && node->open_count > 0;
  if (!changed.ok() && (is_open_file || !is_removal_race(changed.error()))) {
    co_return changed.error();
  }
  apply_changes(changes, node->attributes);
  if (changes.size) {
    if (!request.is_abandoned()) node->kernel_size.waiting_truncation_size = changes.size;
    const auto announced = co_await announce_changes(request, node, Waiter::kTruncation).capture();
    node->kernel_size.waiting_truncation_size.reset();
    if (!announced.ok()) co_return announced.error();
  }
  const uint64_t truncation_count = changes.size ? 1 : 0;
  node->kernel_size.running_truncation_count += truncation_count;
  const absl::Cleanup end_truncation = [&node, truncation_count] {
    node->kernel_size.running_truncation_count -= truncation_count;
    node->kernel_size.finished_truncation_count += truncation_count;
  };
  co_await refresh_attributes(node);
  if (changes.size) co_await kernel_cache_.wait_for_raised_size(node);
  if (!request.is_abandoned()) {
    node->kernel_size.record_forced_reply(node->attributes.size);
    if (changes.size && node->attributes.size >= *changes.size) {
      node->kernel_size.confirmed_reduction_count = node->kernel_size.reduction_count;
    }
  }
  reply_attributes(request, *node, node->attributes);
  co_return kDone;
}

Task<> Server::read_link(Request& request, fuse_ino_t node_id) {
  request.send_reply(fuse_reply_readlink, nodes_.get_node(node_id)->link_target.c_str());
  co_return kDone;
}

Task<> Server::wait_for_freed_space() {
  std::vector<fs::InodeId> inodes;
  absl::flat_hash_map<uint64_t, NodePointer> nodes_by_generation;
  for (const auto& entry : nodes_.get_nodes()) {
    const NodePointer& node = entry.second;
    if (node->is_held || node->open_count > 0) continue;
    inodes.push_back(node->get_inode());
    nodes_by_generation[node->get_inode().generation] = node;
  }
  auto wait = file_system_.wait_for_unpins(std::move(inodes), kForgetTimeout);
  const std::vector<fs::InodeId> held_inodes = co_await wait;
  for (const fs::InodeId inode : held_inodes) nodes_by_generation[inode.generation]->is_held = true;
  co_await reclaims_.wait_for_running_reclaims(std::min(kReclaimTimeout, options_.timeout / 4));
  co_return kDone;
}

Task<> Server::get_usage(Request& request) {
  request.allow_interruption();
  co_await wait_for_freed_space();
  const fs::Usage usage = co_await file_system_.get_usage();
  struct statvfs values = {};
  values.f_bsize = values.f_frsize = fs::kBlockBytes;
  values.f_blocks = usage.block_count;
  values.f_bfree = values.f_bavail = usage.free_block_count;
  values.f_files = usage.inode_count;
  values.f_ffree = values.f_favail = usage.free_inode_count;
  values.f_namemax = fs::kMaxNameBytes;
  request.send_reply(fuse_reply_statfs, &values);
  co_return kDone;
}

Task<> Server::revalidate_file(NodePointer node) {
  if (node->open_count == 0 || is_stopping_) co_return kDone;
  (void)co_await refresh_kernel_cache(node, /*precedes_reply=*/false, /*omits_fence=*/true)
      .capture();
  if (!node->kernel_size.awaits_reset) requests_.start_background_task(reset_kernel_size(node));
  co_return kDone;
}

Task<> Server::revalidate_files(FileGroup group, std::vector<NodePointer> nodes) {
  if (!revalidated_groups_.insert(group).second) co_return kDone;
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return revalidate_file(nodes[index]);
  };
  co_await fs::run_in_parallel(nodes.size(), kMaxRunningRevalidationCount, make_task);
  revalidated_groups_.erase(group);
  co_return kDone;
}

// An access to a cached page sends no request, and neither do some reads at the kernel's size.
void Server::revalidate_open_files() {
  absl::flat_hash_set<fuse_ino_t> node_ids;
  absl::flat_hash_map<FileGroup, std::vector<NodePointer>> nodes_by_group;
  for (const auto& entry : handles_) {
    const NodePointer& node = entry.second->node;
    if (!node->is_regular_file() || !node_ids.insert(node->id).second) continue;
    nodes_by_group[{node->get_inode().get_node_id(), node->may_have_pages()}].push_back(node);
  }
  for (auto& [group, nodes] : nodes_by_group) {
    requests_.start_background_task(revalidate_files(group, std::move(nodes)));
  }
  next_revalidation_time_ = Clock::now() + kMappingRevalidationInterval;
}

Task<> Server::revalidate_writable_pages(NodePointer excluded_node) {
  const auto running_count = std::make_shared<size_t>(0);
  const auto revalidate = [](Server& server, NodePointer node,
                             std::shared_ptr<size_t> count) -> Task<> {
    ++*count;
    co_await server.revalidate_file(node);
    --*count;
    co_return kDone;
  };
  const std::vector<NodePointer> nodes = kernel_cache_.list_cached_nodes();
  for (const NodePointer& node : nodes) {
    if (node == excluded_node || node->read_write_handle_count == 0) continue;
    requests_.start_background_task(revalidate(*this, node, running_count));
  }
  const Clock::time_point deadline = Clock::now() + kOtherFilesTimeout;
  while (*running_count > 0 && Clock::now() < deadline) {
    co_await file_system_.get_volume().channel.sleep_for(std::chrono::microseconds(200));
  }
  co_return kDone;
}

void Server::run_periodic_tasks() {
  requests_.abandon_requests(options_.timeout);
  writebacks_.start_expired_writebacks(options_.timeout);
  requests_.start_background_task(kernel_cache_.limit_page_copies());
  poll_all_leases();
  rename_sources_.erase_expired_sources();
  const Clock::time_point now = Clock::now();
  if (now >= next_revalidation_time_) revalidate_open_files();
  std::vector<pid_t> expired_thread_ids;
  for (const auto& [thread_id, retry] : open_retries_) {
    if (now >= retry.expiry_time) expired_thread_ids.push_back(thread_id);
  }
  for (const pid_t thread_id : expired_thread_ids) end_open_retry(thread_id);
}

void Server::stop() {
  is_stopping_ = true;
  kernel_cache_.stop();
}

}  // namespace minitx::mount
