#include "mount/inode_references.h"

#include <algorithm>

namespace minitx::mount {
namespace {

// Further removals wait while this many releases are running.
constexpr size_t kMaxRunningReleaseCount = 64;
constexpr Duration kMaxRemovalDelay = std::chrono::milliseconds(500);
constexpr Duration kForgetTimeout = std::chrono::seconds(1);
constexpr Duration kReleaseTimeout = std::chrono::seconds(5);

}  // namespace

// NOLINTNEXTLINE(performance-unnecessary-value-param): the table's pointer is destroyed here.
void InodeReferences::drop_lookups(NodePointer node, uint64_t lookup_count) {
  if (!context_.nodes.drop_lookups(*node, lookup_count)) return;
  if (pinned_node_ids_.erase(node->id) == 0) return;
  awaited_node_ids_.erase(node->id);
  start_release(context_.file_system.unpin(node->get_inode_id()));
}

void InodeReferences::start_release(Task<> release) {
  context_.requests.start_background_task(run_release(std::move(release)));
}

Task<> InodeReferences::run_release(Task<> release) {
  const auto position =
      release_start_times_.insert(release_start_times_.end(), context_.clock.get_time());
  // The library repeats a release that fails.
  (void)co_await release.capture();
  release_start_times_.erase(position);
  co_return kDone;
}

Task<> InodeReferences::run_removal(fs::RemovalTask removal, NodePointer target) {
  if (release_start_times_.size() >= kMaxRunningReleaseCount) {
    co_await wait_for_releases(kMaxRemovalDelay);
  }
  if (target) co_await context_.file_system.pin(target->get_inode_id());
  const auto unlinked_inode = co_await removal.capture();
  if (target && target->lookup_count > 0 && unlinked_inode.ok() &&
      *unlinked_inode == target->get_inode_id()) {
    pinned_node_ids_.insert(target->id);
    awaited_node_ids_.insert(target->id);
  } else if (target) {
    start_release(context_.file_system.unpin(target->get_inode_id()));
  }
  if (!unlinked_inode.ok()) co_return unlinked_inode.error();
  co_return kDone;
}

Task<> InodeReferences::wait_for_releases(Duration max_duration) {
  const std::function<bool()> are_finished = [&, end_time = context_.clock.get_time()] {
    const auto oldest = std::upper_bound(release_start_times_.begin(), release_start_times_.end(),
                                         context_.clock.get_time() - max_duration);
    return oldest == release_start_times_.end() || *oldest > end_time;
  };
  co_return co_await context_.clock.wait_until(are_finished, max_duration);
}

Task<> InodeReferences::wait_for_freed_space() {
  // FUSE_FORGET is asynchronous, so a later request can pass it.
  std::vector<FuseNodeId> node_ids;
  for (const FuseNodeId id : awaited_node_ids_) {
    if (context_.nodes.get_node(id)->handle_count == 0) node_ids.push_back(id);
  }
  const std::function<bool()> are_forgotten = [&] {
    std::erase_if(node_ids, [this](FuseNodeId id) { return !awaited_node_ids_.contains(id); });
    return node_ids.empty();
  };
  co_await context_.clock.wait_until(are_forgotten, kForgetTimeout);
  for (const FuseNodeId id : node_ids) awaited_node_ids_.erase(id);
  co_return co_await wait_for_releases(std::min(kReleaseTimeout, context_.options.timeout / 4));
}

}  // namespace minitx::mount
