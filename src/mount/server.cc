#include "mount/server.h"

#include <utility>

#include "base/durations.h"
#include "fs/errors.h"
#include "mount/attributes.h"

namespace minitx::mount {
namespace {

// The cost of statfs grows with the file system, and so does the time for which its answer is
// reused: not at all below 10 GiB of blocks, and 5 s at 2 TiB of address space.
constexpr uint64_t kBlocksPerUsageCacheStep = (uint64_t{10} << 30) / fs::kBlockBytes;
constexpr Duration kUsageCacheStep = std::chrono::milliseconds(40);
using fs::kDone;

constexpr Duration kForgetTimeout = std::chrono::seconds(1);
constexpr Duration kMappingRevalidationInterval = std::chrono::milliseconds(500);

}  // namespace

Server::Server(Client& client, fs::FileSystem& file_system, const MountOptions& options)
    : file_system_(file_system),
      options_(options),
      nodes_(file_system.get_root()),
      kernel_cache_(client) {}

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

Task<> Server::refresh_attributes(const NodePointer& node) {
  return update_attributes(node, file_system_.get_attributes(node->get_inode()));
}

Task<> Server::update_attributes(NodePointer node, Task<fs::Attributes> read) {
  const auto attributes = co_await read.capture();
  if (attributes.ok()) {
    node->attributes = *attributes;
  } else if (is_removal_race(attributes.error())) {
    node->attributes.link_count = 0;
  } else {
    co_return attributes.error();
  }
  co_return kDone;
}

void Server::reply_attributes(Request& request, Node& node) const {
  node.kernel_size.record_report(node.attributes.size);
  const struct stat values = make_stat(node.attributes);
  request.send_reply(fuse_reply_attr, &values, to_seconds(options_.cache_timeout));
}

Task<> Server::get_attributes(Request& request, fuse_ino_t node_id, bool has_handle) {
  const NodePointer node = nodes_.get_node(node_id);
  const fs::Attributes old_attributes = node->attributes;
  const fs::ReadScope scope = file_system_.begin_read_scope();
  if (options_.cache_timeout == Duration::zero()) node->lookup_scope = scope;
  co_await update_attributes(node, file_system_.get_attributes(node->get_inode(), scope));
  // After an invalidation the kernel discards this reply, which must then have no new size, and no
  // new permissions for a permission check. For a new size it drops the pages by itself.
  if (node->attributes.size == old_attributes.size &&
      (has_handle || has_same_permissions(node->attributes, old_attributes))) {
    co_await kernel_cache_.revalidate_pages(node, node->attributes.data_version);
  }
  reply_attributes(request, *node);
  co_return kDone;
}

Task<> Server::set_attributes(Request& request, fuse_ino_t node_id, fs::AttributeChanges changes) {
  const NodePointer node = nodes_.get_node(node_id);
  auto update = file_system_.set_and_get_attributes(node->get_inode(), changes);
  const auto changed = co_await run_update(request, std::move(update), node).capture();
  // No mount frees an open file, so a rollback or an expiry of this mount has lost it.
  const bool is_open_file = node->is_regular_file() && node->open_count > 0;
  if (!changed.ok() && (is_open_file || !is_removal_race(changed.error()))) {
    co_return changed.error();
  }
  if (changed.ok()) {
    node->attributes = *changed;
  } else {
    apply_changes(changes, node->attributes);
    node->attributes.link_count = 0;
  }
  reply_attributes(request, *node);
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
  co_await reclaims_.wait_for_running_reclaims();
  co_return kDone;
}

Task<> Server::get_usage(Request& request) {
  co_await wait_for_freed_space();
  if (Clock::now() >= usage_expiry_time_) {
    usage_ = co_await file_system_.get_usage();
    usage_expiry_time_ =
        Clock::now() + usage_.block_count / kBlocksPerUsageCacheStep * kUsageCacheStep;
  }
  const fs::Usage& usage = usage_;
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

Task<> Server::make_updates_durable() {
  const uint64_t update_count = updates_.get_update_count();
  const fs::Result<> synced = co_await file_system_.sync().capture();
  if (synced.error().number == EIO) {
    // The library reports each rollback once, and handle_rollback has recorded it.
    co_await file_system_.sync();
  } else if (!synced.ok()) {
    co_return synced.error();
  }
  updates_.confirm_updates(update_count);
  co_return kDone;
}

Task<> Server::sync_in_background() {
  is_background_sync_running_ = true;
  (void)co_await make_updates_durable().capture();
  is_background_sync_running_ = false;
  co_return kDone;
}

// An access to a mapped page sends no request.
Task<> Server::revalidate_mappings() {
  next_revalidation_time_ = Clock::time_point::max();
  const std::vector<NodePointer> nodes = kernel_cache_.list_cached_nodes();
  for (const NodePointer& node : nodes) {
    const auto attributes = co_await file_system_.get_attributes(node->get_inode()).capture();
    if (!attributes.ok()) continue;
    (void)co_await kernel_cache_.revalidate_pages(node, attributes->data_version).capture();
  }
  next_revalidation_time_ = Clock::now() + kMappingRevalidationInterval;
  co_return kDone;
}

void Server::run_periodic_tasks() {
  requests_.abandon_requests_of_killed_processes();
  // Limits the inodes whose fsync fails after a rollback to the recently updated ones.
  if (updates_.has_unsynced_updates() && !is_background_sync_running_) {
    requests_.start_background_task(sync_in_background());
  }
  const Clock::time_point now = Clock::now();
  if (now >= next_revalidation_time_) requests_.start_background_task(revalidate_mappings());
  std::vector<pid_t> expired_thread_ids;
  for (const auto& [thread_id, retry] : open_retries_) {
    if (now >= retry.expiry_time) expired_thread_ids.push_back(thread_id);
  }
  for (const pid_t thread_id : expired_thread_ids) end_open_retry(thread_id);
}

void Server::handle_rollback() {
  if (options_.ack == Acknowledgment::kEarly) updates_.handle_rollback();
  for (const NodePointer& node : kernel_cache_.list_cached_nodes()) {
    requests_.start_background_task(kernel_cache_.invalidate_pages(node));
  }
  if (options_.cache_timeout == Duration::zero()) return;
  std::vector<Name> names;
  for (const auto& [id, node] : nodes_.get_nodes()) {
    kernel_cache_.invalidate_attributes(*node);
    if (id != FUSE_ROOT_ID) names.push_back(node->name);
  }
  requests_.start_background_task(kernel_cache_.expire_names(std::move(names)));
}

void Server::stop() {
  is_stopping_ = true;
  kernel_cache_.stop();
}

Task<> Server::shut_down() {
  co_await make_updates_durable();
  if (reported_rollback_count_ == updates_.get_rollback_count()) co_return kDone;
  co_return fs::make_errno(EIO, "a crash undid unsynced changes, and no fsync has reported it");
}

}  // namespace minitx::mount
