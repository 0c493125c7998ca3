#include "mount/notice_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace minitx::mount {
namespace {

// The interval is a fraction of the time since the last open or notice, because thousands of mounts
// map the same libraries, which almost never change. It bounds the delay of another mount's update.
constexpr int kAgeDivisor = 8;
constexpr Duration kMinIntervalAfterOpen = std::chrono::milliseconds(10);
constexpr Duration kMinIntervalAfterNotice = std::chrono::microseconds(500);
constexpr Duration kMaxInterval = std::chrono::seconds(1);
// A longer interval is left to poll_holds.
constexpr Duration kMaxSleep = std::chrono::milliseconds(50);
// FUSE_RELEASE follows the last FUSE_FLUSH within this time.
constexpr Duration kReleaseTimeout = std::chrono::milliseconds(50);

}  // namespace

Task<> NoticeService::announce_change(Request& request, fs::InodeId inode,
                                      NodePointer locked_node) {
  if (locked_node) ++locked_node->announcement_count;
  co_await wait_for_mounts(request, inode, locked_node, fs::ChangeKind::kOther);
  if (locked_node) --locked_node->announcement_count;
  co_return kDone;
}

Task<> NoticeService::announce_truncation(Request& request, fs::Attributes truncated,
                                          NodePointer locked_node) {
  const auto add_to_counts = [&](int32_t delta) {
    if (!locked_node) return;
    locked_node->announcement_count += delta;
    locked_node->truncation_count += delta;
  };
  add_to_counts(1);
  const absl::Cleanup end_announcement = [&] { add_to_counts(-1); };
  co_await wait_for_mounts(request, truncated.inode, locked_node, fs::ChangeKind::kTruncation);
  for (const NodePointer& node : context_.nodes.list_open_nodes(truncated.inode)) {
    if (node == locked_node || node->writable_handle_count == 0) continue;
    co_await cache_.apply_notice(node, request.make_observation(truncated));
    while (!request.has_reply()) {
      const bool is_exact = co_await cache_.wait_for_exact_size(node);
      if (is_exact) break;
      co_await context_.clock.sleep_for(kMinIntervalAfterNotice);
    }
  }
  co_return kDone;
}

Task<> NoticeService::wait_for_mounts(Request& request, fs::InodeId inode, NodePointer locked_node,
                                      fs::ChangeKind kind) {
  const std::function<bool()> is_cancelled = [&request] { return request.has_reply(); };
  co_await context_.library.announce_change(inode, kind, is_cancelled);
  // The kernel has broken only the leases of the name through which the file was opened.
  for (const NodePointer& node : context_.nodes.list_open_nodes(inode)) {
    if (node != locked_node) co_await wait_for_leases(node);
  }
  co_return kDone;
}

Task<> NoticeService::wait_for_leases(NodePointer node) {
  if (node->handle_count == 0 || node->is_directory()) co_return kDone;
  co_return co_await context_.kernel.break_leases(context_.nodes.get_location(*node));
}

NoticeService::PollPointer NoticeService::find_or_add_poll(fs::InodeId inode) {
  PollPointer& poll = polls_[inode.generation];
  if (!poll) poll = std::make_shared<Poll>(Poll{inode, context_.clock.get_time()});
  return poll;
}

void NoticeService::start_task(const PollPointer& poll) {
  if (!std::exchange(poll->is_running, true))
    context_.requests.start_background_task(run_polls(poll));
}

void NoticeService::start_polling(fs::InodeId inode) {
  const PollPointer poll = find_or_add_poll(inode);
  poll->activity_time = context_.clock.get_time();
  if (!poll->is_running) poll->next_time = poll->activity_time + kMinIntervalAfterOpen;
  start_task(poll);
}

void NoticeService::poll_holds() {
  absl::erase_if(polls_, [this](const auto& entry) {
    return !entry.second->is_running && !context_.library.has_hold(entry.second->inode);
  });
  // An inode without a handle has a hold too, if the kernel still knows it after its removal.
  const Clock::Time now = context_.clock.get_time();
  for (const fs::InodeId inode : context_.library.list_held_inodes()) {
    if (inode.get_type() != S_IFREG && inode.get_type() != S_IFDIR) continue;
    const PollPointer poll = find_or_add_poll(inode);
    if (poll->next_time <= now + kMaxSleep) start_task(poll);
    drop_unconfirmed_pages(*poll);
  }
}

void NoticeService::drop_unconfirmed_pages(Poll& poll) {
  // An expiry can follow the last successful poll after 80% of the client timeout.
  const Duration max_age = std::max(context_.options.client_timeout / 5 * 3, 2 * kMaxInterval);
  if (context_.clock.get_time() - poll.confirmation_time < max_age ||
      std::exchange(poll.dropped_confirmation_time, poll.confirmation_time) ==
          poll.confirmation_time) {
    return;
  }
  for (const NodePointer& node : context_.nodes.list_open_nodes(poll.inode)) {
    // A cached descriptor never gets other bytes, so a drop would only end a running program.
    if (!node->kernel.page_version || node->handle_count == node->cached_handle_count) continue;
    const fs::Attributes& attributes = node->inode->attributes;
    node->dropped_data_version = attributes.data_version;
    // Pages of any other version count as stale.
    node->kernel.page_version = ~attributes.data_version;
    context_.requests.start_background_task(
        cache_.apply_notice(node, {attributes, Clock::Time::min()}));
  }
}

Task<> NoticeService::run_polls(PollPointer poll) {
  Clock& clock = context_.clock;
  while (poll->next_time <= clock.get_time() + kMaxSleep) {
    if (poll->next_time > clock.get_time())
      co_await clock.sleep_for(poll->next_time - clock.get_time());
    if (context_.is_stopping || !context_.library.has_hold(poll->inode)) break;
    (void)co_await poll_once(poll).capture();
    const Clock::Time now = clock.get_time();
    const Duration min_interval =
        poll->has_got_notice ? kMinIntervalAfterNotice : kMinIntervalAfterOpen;
    poll->next_time = now + std::clamp<Duration>((now - poll->activity_time) / kAgeDivisor,
                                                 min_interval, kMaxInterval);
  }
  poll->is_running = false;
  co_return kDone;
}

Task<> NoticeService::poll_once(PollPointer poll) {
  const Clock::Time start_time = context_.clock.get_time();
  const fs::ChangeNotice notice = co_await context_.library.read_change_notice(poll->inode);
  const uint64_t nonce = notice.hold.reference.client.nonce;
  const uint64_t previous_nonce = std::exchange(poll->client_nonce, nonce);
  // No update waits for this mount between its expiry and its next hold.
  const bool has_expired = notice.has_lost_hold || (previous_nonce != 0 && previous_nonce != nonce);
  poll->confirmation_time = start_time;
  if (!notice.is_pending() && !has_expired) co_return kDone;
  const Observation observed = {notice.attributes, start_time};
  co_await correct_open_nodes(observed);
  // The stop ends the wait for a lease, whose holder can use its descriptor until the unmount.
  if (!notice.is_pending() || context_.is_stopping) co_return kDone;
  // The updates that this acknowledgment releases can be the ones that the task awaits.
  if (!std::exchange(poll->is_awaiting_exact_sizes, true))
    context_.requests.start_background_task(
        record_exact_sizes(poll, notice.attributes.update_count));
  co_await context_.library.acknowledge_change_notice(notice, poll->exact_update_count);
  poll->activity_time = context_.clock.get_time();
  poll->has_got_notice = true;
  co_return kDone;
}

Task<> NoticeService::record_exact_sizes(PollPointer poll, uint32_t update_count) {
  const absl::Cleanup end_wait = [&] { poll->is_awaiting_exact_sizes = false; };
  for (const NodePointer& node : context_.nodes.list_open_nodes(poll->inode)) {
    const bool is_exact = co_await cache_.wait_for_exact_size(node);
    if (!is_exact) co_return kDone;
  }
  poll->exact_update_count = update_count;
  co_return kDone;
}

Task<> NoticeService::correct_open_nodes(Observation observed) {
  Clock& clock = context_.clock;
  for (const NodePointer& node : context_.nodes.list_open_nodes(observed.attributes.inode)) {
    // A correction uses the mount, and would make an umount after the last close fail.
    const std::function<bool()> is_close_finished = [&] {
      return node->handle_count != 1 || clock.get_time() >= node->flush_time + kReleaseTimeout;
    };
    co_await clock.wait_until(is_close_finished, kReleaseTimeout);
    if (node->lookup_count > 0 && node->is_open()) co_await cache_.apply_notice(node, observed);
    co_await wait_for_leases(node);
  }
  co_return kDone;
}

}  // namespace minitx::mount
