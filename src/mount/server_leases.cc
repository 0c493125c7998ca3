// The part of Server that announces its changes of files, and acknowledges those of other clients.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "fs/leases.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

// A file is polled more often for this long after an announcement.
constexpr Duration kFastPollDuration = std::chrono::milliseconds(500);
constexpr Duration kMinPollDelay = std::chrono::microseconds(500);
constexpr Duration kLoweringTimeout = std::chrono::seconds(1);
// The kernel runs only a few writebacks at a time, for all files.
constexpr Duration kWritebackWaitTimeout = std::chrono::seconds(1);
// A dead mount or an unavailable node must not block a nonblocking lock call.
constexpr Duration kCloseTimeout = std::chrono::seconds(1);

}  // namespace

bool Server::has_unannounced_changes(const Node& node) const {
  const auto& uses = file_system_.get_volume().state.inode_uses;
  const auto use = uses.find(node.get_inode().generation);
  return use != uses.end() && use->second.change_count != use->second.announced_change_count;
}

Task<> Server::announce_changes(Request& request, NodePointer node, bool blocks_refresh) {
  fs::Volume& volume = file_system_.get_volume();
  auto& uses = volume.state.inode_uses;
  const fs::InodeId inode = node->get_inode();
  if (!has_unannounced_changes(*node)) co_return kDone;
  const uint64_t change_count = uses.at(inode.generation).change_count;
  const fs::Announcement announcement = {blocks_refresh, [&](bool has_progress) {
                                           if (has_progress) request.record_progress();
                                           return !request.is_abandoned() && !is_stopping_;
                                         }};
  const fs::Result<> announced =
      co_await fs::announce_change(volume, inode, announcement).capture();
  if (!announced.ok() && is_stopping_) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  if (!announced.ok()) co_return announced.error();
  // Only a request without a reply keeps the inode pinned.
  if (request.is_abandoned()) co_return kDone;
  uint64_t& announced_count = uses.at(inode.generation).announced_change_count;
  announced_count = std::max(announced_count, change_count);
  co_return kDone;
}

Task<> Server::announce_until_settled(Request& request, NodePointer node) {
  node->is_announcing_writebacks = true;
  ++node->lookup_count;
  for (bool is_announced = true; is_announced && has_unannounced_changes(*node);) {
    const fs::Result<> announced = co_await announce_changes(request, node).capture();
    is_announced = announced.ok();
  }
  node->is_announcing_writebacks = false;
  co_return co_await drop_lookups(node, 1);
}

Task<> Server::announce_writebacks(NodePointer node) {
  if (node->unfinished_writeback_count > 0 || !has_unannounced_changes(*node)) co_return kDone;
  if (!node->is_announcing_writebacks) {
    requests_.start_request(
        nullptr, [&](Request& request) { return announce_until_settled(request, node); });
  }
  const Clock::time_point deadline = Clock::now() + kWritebackWaitTimeout;
  while (node->is_announcing_writebacks && node->running_notification_count == 0 &&
         node->unfinished_writeback_count == 0 && Clock::now() < deadline) {
    co_await file_system_.get_volume().channel.sleep_for(kMinPollDelay);
  }
  co_return kDone;
}

Task<> Server::wait_for_closes(NodePointer node) {
  const Clock::time_point deadline = Clock::now() + std::min(kCloseTimeout, options_.timeout / 2);
  const fs::Announcement announcement = {
      .should_wait = [deadline](bool) { return Clock::now() < deadline; }};
  (void)co_await fs::announce_change(file_system_.get_volume(), node->get_inode(), announcement)
      .capture();
  co_return co_await wait_for_own_closes(node->get_inode(), deadline);
}

Task<> Server::wait_for_own_closes(fs::InodeId inode, Clock::time_point deadline) {
  while (closing_generations_.contains(inode.generation) && Clock::now() < deadline) {
    co_await file_system_.get_volume().channel.sleep_for(kMinPollDelay);
  }
  co_return kDone;
}

Task<> Server::lower_size_through_openers(NodePointer node) {
  if (node->kernel_size.confirmed_reduction_count == node->kernel_size.reduction_count)
    co_return kDone;
  std::set<pid_t> thread_ids;
  for (const auto& entry : handles_) {
    if (entry.second->node == node) thread_ids.insert(entry.second->opener_thread_id);
  }
  auto lowering = lower_kernel_size(node, {thread_ids.begin(), thread_ids.end()}, kLoweringTimeout);
  co_await kernel_cache_.run_unless_page_is_locked(node, std::move(lowering));
  co_return kDone;
}

Task<> Server::serve_lease(fs::InodeId inode, fs::StoredReference lease) {
  const uint64_t token = lease.reference.token;
  served_lease_tokens_.insert(token);
  const absl::Cleanup end_service = [this, token] { served_lease_tokens_.erase(token); };
  fs::Volume& volume = file_system_.get_volume();
  const std::vector<fs::StoredReference> leases(1, lease);
  Clock::time_point last_time = Clock::now();
  while (!is_stopping_ && Clock::now() - last_time < kFastPollDuration) {
    const auto announcements = co_await fs::read_pending_announcements(volume, leases);
    if (!announcements[0].needs_refresh) {
      co_await volume.channel.sleep_for(std::max(kMinPollDelay, (Clock::now() - last_time) / 8));
      continue;
    }
    if (const NodePointer node = nodes_.find_node(0, inode)) {
      const uint64_t truncation_count = node->kernel_size.finished_truncation_count;
      co_await refresh_kernel_cache(node, /*precedes_reply=*/false, /*omits_fence=*/true);
      // A truncation keeps the refresh from raising the size.
      if (node->kernel_size.has_truncation_since(truncation_count)) continue;
      co_await lower_size_through_openers(node);
    }
    if (announcements[0].is_revoked) {
      co_await fs::renew_lease(volume, inode, lease);
      if (const NodePointer node = nodes_.find_node(0, inode)) co_await revalidate_file(node);
      break;
    }
    co_await wait_for_own_closes(inode, Clock::now() + kCloseTimeout);
    co_await fs::acknowledge_announcement(volume, lease, announcements[0].count);
    last_time = Clock::now();
  }
  co_return kDone;
}

Task<> Server::poll_leases(NodeId node_id, std::vector<fs::InodeId> inodes,
                           std::vector<fs::StoredReference> leases) {
  polled_node_ids_.insert(node_id);
  const absl::Cleanup end_poll = [this, node_id] { polled_node_ids_.erase(node_id); };
  fs::Volume& volume = file_system_.get_volume();
  const auto announcements = co_await fs::read_pending_announcements(volume, leases).capture();
  for (size_t index = 0; announcements.ok() && index < leases.size(); ++index) {
    if (!(*announcements)[index].needs_refresh) continue;
    const NodePointer node = nodes_.find_node(0, inodes[index]);
    const bool has_progress = node && std::exchange(node->has_new_writeback, false);
    if (!served_lease_tokens_.contains(leases[index].reference.token)) {
      requests_.start_background_task(serve_lease(inodes[index], leases[index]));
    } else if (has_progress) {
      // An invalidation writes the dirty pages back one at a time.
      requests_.start_background_task(fs::report_refresh_progress(volume, leases[index]));
    }
  }
  co_return kDone;
}

void Server::poll_all_leases() {
  struct Batch {
    std::vector<fs::InodeId> inodes;
    std::vector<fs::StoredReference> leases;
  };
  absl::flat_hash_map<NodeId, Batch> batches;
  const fs::Volume& volume = file_system_.get_volume();
  for (const uint64_t generation : volume.state.held_generations) {
    const fs::InodeId inode = volume.state.inode_uses.at(generation).inode;
    const std::optional<fs::StoredReference> lease = fs::find_own_lease(volume, inode);
    if (!lease || polled_node_ids_.contains(inode.get_node_id())) continue;
    batches[inode.get_node_id()].inodes.push_back(inode);
    batches[inode.get_node_id()].leases.push_back(*lease);
  }
  for (auto& [node_id, batch] : batches) {
    requests_.start_background_task(
        poll_leases(node_id, std::move(batch.inodes), std::move(batch.leases)));
  }
}

}  // namespace minitx::mount
