// The part of Server that announces its changes of files, and acknowledges those of other clients.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "fs/contents.h"
#include "fs/leases.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

// A file is polled more often for this long after an announcement.
constexpr Duration kFastPollDuration = std::chrono::milliseconds(500);
constexpr Duration kMinPollDelay = std::chrono::microseconds(500);
// An invalidation writes one page at a time. After this many, only its last writeback waits.
constexpr uint64_t kMaxNotifiedWritebackCount = 8;
// A partial acknowledgment leaves the other mount's size too large, so a truncation yields last.
constexpr Duration kTruncationPartialDelay = std::chrono::milliseconds(500);
constexpr Duration kPageBlockingTimeout = std::chrono::seconds(2);
constexpr Duration kInodeLockTimeout = std::chrono::seconds(1);
constexpr size_t kMaxComparedBytes = size_t{1} << 20;
// A dead mount or an unavailable node must not block a nonblocking lock call.
constexpr Duration kCloseTimeout = std::chrono::seconds(1);

}  // namespace

bool Server::has_unannounced_changes(const Node& node) const {
  const auto& uses = file_system_.get_volume().state.inode_uses;
  const auto use = uses.find(node.get_inode().generation);
  return use != uses.end() && use->second.change_count != use->second.announced_change_count;
}

Task<> Server::announce_changes(Request& request, NodePointer node, Waiter waiter) {
  fs::Volume& volume = file_system_.get_volume();
  auto& uses = volume.state.inode_uses;
  const fs::InodeId inode = node->get_inode();
  if (!has_unannounced_changes(*node)) co_return kDone;
  const uint64_t change_count = uses.at(inode.generation).change_count;
  fs::Announcement announcement;
  announcement.should_wait = [&](bool has_progress) {
    if (has_progress) request.record_progress();
    if (has_progress && announcement.blocks_acknowledgment()) record_refresh_progress(*node);
    return !request.is_abandoned() && !is_stopping_;
  };
  announcement.blocks_acknowledgment = [&] {
    const bool blocks_writebacks =
        waiter == Waiter::kTruncation ||
        (waiter == Waiter::kWriteback && !node->waiting_writebacks.empty());
    return (blocks_writebacks && node->running_notification_count > 0) ||
           ((blocks_writebacks || waiter == Waiter::kWrite) && node->kernel_size.awaits_reset);
  };
  std::optional<Clock::time_point> blocking_deadline;
  announcement.block_stale_pages = [&] {
    if (!blocking_deadline) blocking_deadline = Clock::now() + kPageBlockingTimeout;
    return block_stale_pages(node, waiter, Clock::now() >= *blocking_deadline);
  };
  announcement.accepts_stale_pages = waiter == Waiter::kWriteback;
  if (waiter == Waiter::kTruncation) announcement.partial_delay = kTruncationPartialDelay;
  const fs::Result<bool> announced =
      co_await fs::announce_change(volume, inode, announcement).capture();
  if (!announced.ok() && is_stopping_) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  if (!announced.ok()) co_return announced.error();
  // Only a request without a reply keeps the inode pinned.
  if (request.is_abandoned()) co_return kDone;
  uint64_t& announced_count = uses.at(inode.generation).announced_change_count;
  if (*announced) announced_count = std::max(announced_count, change_count);
  co_return kDone;
}

void Server::record_refresh_progress(Node& node) {
  node.invalidation_progress_time = Clock::now();
  requests_.record_progress(node.id);
}

Task<std::vector<uint64_t>> Server::list_stale_pages(NodePointer node) {
  fs::Volume& volume = file_system_.get_volume();
  const uint64_t end_fill_id = node->page_fill_count;
  while (!node->running_fill_ids.empty() && *node->running_fill_ids.begin() < end_fill_id) {
    co_await volume.channel.sleep_for(kMinPollDelay);
  }
  const PageCopies& copies = node->page_copies;
  const std::vector<uint64_t> offsets = copies.list_offsets(copies.get_sequence());
  std::vector<uint64_t> stale_offsets;
  for (auto offset = offsets.begin(); offset != offsets.end();) {
    const uint64_t first_offset = *offset;
    const auto end = std::lower_bound(offset, offsets.end(), first_offset + kMaxComparedBytes);
    const auto stage = [&](fs::Transaction& transaction) {
      transaction.omit_fence();
      return fs::read_contents(transaction, node->get_inode(), first_offset,
                               end[-1] + PageCopies::kPageBytes - first_offset);
    };
    const Bytes data = co_await fs::run_transaction(volume, stage);
    for (; offset != end; ++offset) {
      const ByteView rest = ByteView(data).substr(std::min(data.size(), *offset - first_offset));
      if (copies.differs_from(*offset, rest)) stale_offsets.push_back(*offset);
    }
    node->has_refresh_progress = true;
    record_refresh_progress(*node);
  }
  co_return stale_offsets;
}

Task<fs::PageState> Server::block_stale_pages(NodePointer node, Waiter waiter,
                                              bool is_last_attempt) {
  if (waiter == Waiter::kWrite) {
    co_await refresh_kernel_cache(node, /*precedes_reply=*/false, /*omits_fence=*/true);
    co_return fs::PageState::kSafe;
  }
  if (node->read_write_handle_count == 0) {
    // The pages have no copies, but none is dirty.
    co_await kernel_cache_.invalidate_pages(node);
    co_return fs::PageState::kSafe;
  }
  std::vector<uint64_t> offsets = co_await list_stale_pages(node);
  offsets = co_await kernel_cache_.block_pages(node, std::move(offsets));
  if (offsets.empty()) co_return fs::PageState::kSafe;
  // Programs that share many pages but no byte would get an error from each concurrent msync.
  if (waiter == Waiter::kWriteback) co_return fs::PageState::kStale;
  if (!is_last_attempt) co_return fs::PageState::kPending;
  for (const uint64_t offset : offsets) node->page_copies.mark_stale_page(offset);
  co_return fs::PageState::kSafe;
}

Task<> Server::announce_until_settled(Request& request, NodePointer node) {
  node->is_announcing_writebacks = true;
  ++node->lookup_count;
  std::vector<WaitingWriteback>& writebacks = node->waiting_writebacks;
  bool is_announced = true;
  while (!writebacks.empty() || (is_announced && has_unannounced_changes(*node))) {
    const ptrdiff_t covered_count = std::ssize(writebacks);
    const auto announced = co_await announce_changes(request, node, Waiter::kWriteback).capture();
    // They are stored all the same. The next fsync or close repeats the announcement.
    is_announced = announced.ok();
    const auto end = is_announced ? writebacks.begin() + covered_count : writebacks.end();
    for (auto entry = writebacks.begin(); entry != end; ++entry) {
      fuse_reply_write(entry->handle, entry->length);
    }
    writebacks.erase(writebacks.begin(), end);
  }
  node->is_announcing_writebacks = false;
  co_return co_await drop_lookups(node, 1);
}

Task<> Server::reply_to_writeback(Request& request, NodePointer node, uint64_t offset,
                                  size_t length) {
  bool waits = has_unannounced_changes(*node) && !request.is_abandoned();
  if (waits && node->unfinished_writeback_count == 0 &&
      (node->running_notification_count > 0 || node->kernel_size.is_being_reset) &&
      ++node->notified_writeback_count > kMaxNotifiedWritebackCount) {
    const auto has_next = co_await kernel_cache_.has_changed_page(node, offset + length).capture();
    waits = has_next.ok() && !*has_next && !request.is_abandoned();
  }
  if (waits) {
    node->waiting_writebacks.push_back({request.take_handle(), length});
  } else {
    request.send_reply(fuse_reply_write, length);
  }
  if (!node->is_announcing_writebacks) {
    requests_.start_request(
        nullptr, [&](Request& announcer) { return announce_until_settled(announcer, node); });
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

Task<> Server::reset_size_unless_locked(NodePointer node) {
  const auto is_finished = std::make_shared<bool>(false);
  const auto reset_size = [](Server& server, NodePointer file,
                             std::shared_ptr<bool> flag) -> Task<> {
    (void)co_await server.reset_kernel_size(file).capture();
    *flag = true;
    co_return kDone;
  };
  requests_.start_background_task(reset_size(*this, node, is_finished));
  const KernelSize& kernel_size = node->kernel_size;
  Clock::time_point start_time = Clock::now();
  while (!*is_finished) {
    if (kernel_size.may_change_at_reply(node->attributes.size)) start_time = Clock::now();
    if (Clock::now() - start_time >= kInodeLockTimeout) {
      co_return co_await lower_kernel_size(node, list_opener_thread_ids(*node), kInodeLockTimeout);
    }
    co_await file_system_.get_volume().channel.sleep_for(kMinPollDelay);
  }
  co_return kDone;
}

Task<> Server::refresh_for_lease(NodePointer node) {
  uint64_t size = UINT64_MAX;
  // A truncation, or a reply that sets the size, keeps a refresh from raising it.
  while (true) {
    const fs::Attributes attributes =
        co_await refresh_kernel_cache(node, /*precedes_reply=*/false, /*omits_fence=*/true);
    co_await reset_size_unless_locked(node);
    size = std::min(size, std::min(attributes.size, node->attributes.size));
    if (size <= node->kernel_size.min_size) co_return kDone;
  }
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
    if (const NodePointer node = nodes_.find_node(0, inode)) co_await refresh_for_lease(node);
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
    const bool has_progress = node && std::exchange(node->has_refresh_progress, false);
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
