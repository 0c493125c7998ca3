#include "mount/directory_moves.h"

#include <deque>

namespace minitx::mount {
namespace {

constexpr Duration kMoveTimeout = std::chrono::seconds(5);
constexpr Duration kLockHolderTimeout = std::chrono::milliseconds(100);
// The lookup of an old name needs no node of the renamed directory, so it must not wait for one.
constexpr Duration kRestorationTimeout = std::chrono::milliseconds(500);
constexpr Duration kAncestorTimeout = std::chrono::milliseconds(250);
// A move that waits for no lock usually takes less than this.
constexpr Duration kLockProbeDelay = std::chrono::milliseconds(10);
// The thread of a Retry can hold a needed lock only if a further move has raced its call.
constexpr Duration kRetryProbeDelay = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::milliseconds(1);

fs::Error make_old_parent_error(const Node& directory) {
  return fs::make_errno(ESTALE, "the kernel may have an old parent of inode_number={}",
                        directory.get_inode_id().number);
}

uint64_t count_moves(const std::vector<NodePointer>& path) {
  uint64_t move_count = 0;
  for (const NodePointer& entry : path) move_count += entry->move_count;
  return move_count;
}

}  // namespace

Task<> DirectoryMoves::correct_parent(Request& request, NodePointer directory,
                                      fs::Attributes attributes) {
  co_await finish_moves(request, directory, std::string());
  if (directory->id == kRootNodeId) co_return kDone;
  const NodePointer parent = context_.nodes.find_node(directory->name.parent_id);
  if (attributes.link_count == 0) {
    // A directory without a name cannot follow a move that has preceded its removal.
    const auto parent_number = co_await context_.library.find_last_parent_number(attributes);
    if (parent && parent->get_inode_id().number == parent_number &&
        directory->former_names.empty()) {
      co_return kDone;
    }
    co_return make_old_parent_error(*directory);
  }
  if (!parent || parent->is_freed || parent->get_inode_id().number != attributes.parent_number) {
    co_await record_current_path(directory);
  }
  if (directory->former_names.empty()) co_return kDone;
  co_return co_await require_move(request, directory);
}

Task<> DirectoryMoves::check_ancestors(NodePointer node, std::shared_ptr<AncestorState> state) {
  NodeTable& nodes = context_.nodes;
  bool is_moved = false;
  NodePointer ancestor = nodes.find_node(node->name.parent_id);
  // Names from different times can form a cycle.
  for (size_t count = 0; !is_moved && ancestor && ancestor->id != kRootNodeId; ++count) {
    const auto current =
        co_await context_.file_system.get_attributes(ancestor->get_inode_id()).capture();
    if (!current.ok() && !Context::is_removal_race(current.error())) break;
    const NodePointer parent = nodes.find_node(ancestor->name.parent_id);
    is_moved = !current.ok() || !parent || !ancestor->former_names.empty() ||
               parent->get_inode_id().number != current->parent_number ||
               count > nodes.get_nodes().size();
    ancestor = parent;
  }
  if (is_moved) is_moved = (co_await record_current_path(node).capture()).ok();
  *state = is_moved ? AncestorState::kMoved : AncestorState::kCurrent;
  co_return kDone;
}

Task<> DirectoryMoves::correct_ancestors(NodePointer directory, NodePointer request_directory) {
  if (directory->id == kRootNodeId || directory->name.parent_id == kRootNodeId) co_return kDone;
  // An unavailable node must not delay each call.
  if (overdue_state_ && *overdue_state_ == AncestorState::kUnknown) co_return kDone;
  const auto state = std::make_shared<AncestorState>(AncestorState::kUnknown);
  context_.requests.start_background_task(check_ancestors(directory, state));
  const std::function<bool()> is_checked = [&] { return *state != AncestorState::kUnknown; };
  const Duration timeout = context_.options.timeout / 8;
  co_await context_.clock.wait_until(is_checked, std::min(kAncestorTimeout, timeout));
  if (*state == AncestorState::kUnknown) overdue_state_ = state;
  if (*state == AncestorState::kMoved) {
    co_await wait_for_move(directory, request_directory, kLockProbeDelay,
                           std::min(kMoveTimeout, timeout));
  }
  co_return kDone;
}

Task<> DirectoryMoves::require_move(Request& request, NodePointer directory) {
  const PathState state =
      co_await wait_for_move(directory, directory, kLockProbeDelay, kMoveTimeout);
  if (state == PathState::kFound) co_return kDone;
  if (state == PathState::kBusy) expect_retry(request, directory);
  co_return make_old_parent_error(*directory);
}

Task<> DirectoryMoves::prevent_cycle(Request& request, NodePointer parent, fs::InodeId inode) {
  const NodePointer node = context_.nodes.find_shared_node(inode);
  if (!node || (node->name.parent_id == parent->id && node->former_names.empty())) co_return kDone;
  const auto may_be_below_node = [&](const NodePointer& ancestor) {
    return ancestor == node || !ancestor->former_names.empty();
  };
  if (absl::c_none_of(context_.nodes.list_path_nodes(*parent), may_be_below_node)) co_return kDone;
  co_await record_current_path(parent);
  co_return co_await require_move(request, parent);
}

void DirectoryMoves::record_lost_name(const NodePointer& directory) {
  lost_names_[directory->name] = {directory, context_.clock.get_time() + kMoveTimeout};
}

Task<> DirectoryMoves::restore_path(NodePointer parent, Name name) {
  // The entry stays, because a concurrent lookup of the old name can unhash the dentry again.
  const auto entry = lost_names_.find(name);
  // The kernel has forgotten a directory that nobody uses.
  if (entry == lost_names_.end() || entry->second.node->lookup_count == 0) co_return kDone;
  const NodePointer node = entry->second.node;
  const PathState state = co_await wait_for_move(
      node, parent, kLockProbeDelay, std::min(kRestorationTimeout, context_.options.timeout / 4));
  const auto current = lost_names_.find(name);
  if (current != lost_names_.end() && current->second.node == node &&
      (state != PathState::kFound || !context_.nodes.has_name(*node))) {
    lost_names_.erase(current);
  }
  co_return kDone;
}

Task<> DirectoryMoves::drop_former_dentry(NodePointer node) {
  const NodePointer parent = context_.nodes.find_node(node->name.parent_id);
  // A count of 1 is that of the running lookup.
  if (node->former_names.empty() || node->lookup_count == 1 || node->handle_count > 0 || !parent)
    co_return kDone;
  // Each of those calls has the lock of the parent. Its probe is slower than a refused drop.
  if (can_drop_names_) {
    const bool is_unlocked =
        co_await context_.kernel.is_directory_unlocked(context_.nodes.get_location(*parent));
    if (is_unlocked) co_return kDone;
  }
  can_drop_names_ = co_await context_.kernel.drop_unused_names();
  co_return kDone;
}

void DirectoryMoves::expect_retry(const Request& request, const NodePointer& node) {
  if (node->former_names.empty()) return;
  retries_[{request.get_caller().thread_id, node->id}] = {node,
                                                          context_.clock.get_time() + kMoveTimeout};
}

Task<> DirectoryMoves::finish_moves(Request& request, NodePointer directory, std::string name) {
  const ThreadId thread_id = request.get_caller().thread_id;
  for (FuseNodeId node_id = 0;;) {
    const auto retry = retries_.upper_bound({thread_id, node_id});
    if (retry == retries_.end() || retry->first.first != thread_id) co_return kDone;
    const NodePointer node = retry->second.node;
    node_id = node->id;
    // The kernel repeats the lookup of a name whose node has changed, under the same locks.
    if (node->name == Name{directory->id, name}) continue;
    // Without a thread id, the request may belong to any other system call.
    const bool is_anonymous = thread_id == kUnknownThreadId;
    const Duration probe_delay = is_anonymous ? kLockProbeDelay : kRetryProbeDelay;
    const PathState state = co_await wait_for_move(node, directory, probe_delay, kMoveTimeout);
    // No helper can confirm the move, but the thread has reached the node after its lookup.
    if (state == PathState::kUnreachable && node == directory) node->former_names.clear();
    if (is_anonymous && state == PathState::kBusy) co_return kDone;
    retries_.erase({thread_id, node_id});
  }
}

void DirectoryMoves::erase_expired_retries() {
  const Clock::Time now = context_.clock.get_time();
  std::erase_if(retries_, [now](const auto& entry) { return entry.second.deadline <= now; });
  absl::erase_if(lost_names_, [now](const auto& entry) { return entry.second.deadline <= now; });
}

Task<std::optional<std::string>> DirectoryMoves::find_name(fs::InodeId parent,
                                                           fs::InodeId directory) {
  const NodePointer node = context_.nodes.find_shared_node(directory);
  const NodePointer parent_node = context_.nodes.find_shared_node(parent);
  // Only a lookup changes a name within its parent; see LookupService::check_shared_node.
  if (node && parent_node && node->name.parent_id == parent_node->id &&
      context_.nodes.has_name(*node)) {
    co_return node->name.name;
  }
  for (uint64_t cursor = 0;;) {
    const auto entries = co_await context_.file_system.read_directory(parent, cursor);
    if (entries.empty()) co_return std::nullopt;
    for (const fs::DirectoryEntry& entry : entries) {
      if (entry.inode == directory) co_return entry.name;
    }
    cursor = entries.back().next_cursor;
  }
}

Task<> DirectoryMoves::record_current_path(NodePointer node) {
  NodeTable& nodes = context_.nodes;
  const auto is_removed = [](const fs::Error& error) {
    return error.number == ENOENT || error.number == ESTALE;
  };
  const Clock::Time deadline = context_.clock.get_time() + context_.options.timeout;
  std::deque<std::pair<std::string, fs::Attributes>> path;
  fs::Attributes current = node->inode->attributes;
  while (current.inode != nodes.get_node(kRootNodeId)->get_inode_id()) {
    const auto parent = co_await context_.library.get_parent_attributes(current.inode).capture();
    if (is_removed(parent.error()) && path.empty()) {
      node->former_names.clear();
      co_return kDone;
    }
    fs::Result<std::optional<std::string>> name = std::optional<std::string>();
    if (parent.ok()) name = co_await find_name(parent->inode, current.inode).capture();
    const fs::Error& error = parent.ok() ? name.error() : parent.error();
    if (error.number != 0 && !is_removed(error)) co_return error;
    const auto is_current = [&](const auto& entry) { return entry.second.inode == current.inode; };
    if (error.number == 0 && name->has_value() && absl::c_none_of(path, is_current)) {
      path.emplace_front(name->value_or(""), std::exchange(current, *parent));
    } else if (context_.clock.get_time() >= deadline) {
      co_return fs::make_errno(EIO, "found no name of inode_number={}", current.inode.number);
    } else {
      // A further move has changed the path.
      path.clear();
      current = node->inode->attributes;
    }
  }
  if (node->lookup_count == 0) co_return kDone;
  FuseNodeId parent_id = kRootNodeId;
  for (const auto& [name, attributes] : path) {
    parent_id = nodes.record_name({parent_id, name}, attributes)->id;
  }
  co_return kDone;
}

Task<> DirectoryMoves::rename_dentry(NodePointer node) {
  NodeTable& nodes = context_.nodes;
  const std::vector<Name> former_names = node->former_names;
  for (Name source : former_names) {
    const NodePointer old_parent = nodes.find_node(source.parent_id);
    const NodePointer new_parent = nodes.find_node(node->name.parent_id);
    if (!old_parent || !new_parent || old_parent == new_parent) continue;
    // The lookup of the source would drop the dentry of a node that has taken over its name.
    while (nodes.find_node(source)) source.name += '~';
    const DentryRename rename = {node->id, nodes.get_location(*old_parent), source.name,
                                 nodes.get_location(*new_parent), node->name.name};
    co_await context_.kernel.rename_dentry(rename);
  }
  co_return kDone;
}

Task<> DirectoryMoves::move_dentries(NodePointer node, std::shared_ptr<PathState> state) {
  NodeTable& nodes = context_.nodes;
  const Clock::Time deadline = context_.clock.get_time() + kMoveTimeout;
  while (context_.clock.get_time() < deadline) {
    if (nodes.list_path_nodes(*node).empty()) co_await record_current_path(node);
    const std::vector<NodePointer> path = nodes.list_path_nodes(*node);
    if (path.empty()) {
      *state = node->former_names.empty() ? PathState::kFound : PathState::kUnreachable;
      break;
    }
    const uint64_t move_count = count_moves(path);
    *state = co_await context_.kernel.look_up_path(nodes.get_location(*node));
    if (*state == PathState::kFound && count_moves(path) == move_count) {
      for (const NodePointer& entry : path) entry->former_names.clear();
    }
    if (*state != PathState::kBusy) break;
    for (const NodePointer& entry : path) co_await rename_dentry(entry);
    co_await context_.clock.sleep_for(kRetryDelay);
  }
  co_return kDone;
}

Task<bool> DirectoryMoves::may_hold_lock(NodePointer request_directory) {
  // A rename also requests the attributes of a directory whose parent it has locked.
  std::vector<FuseNodeId> node_ids = {request_directory->id, request_directory->name.parent_id};
  for (const Name& name : request_directory->former_names) node_ids.push_back(name.parent_id);
  for (const FuseNodeId id : node_ids) {
    const NodePointer node = context_.nodes.find_node(id);
    if (!node || node->lookup_count == 0) continue;
    const bool is_unlocked =
        co_await context_.kernel.is_directory_unlocked(context_.nodes.get_location(*node));
    if (!is_unlocked) co_return true;
  }
  co_return false;
}

Task<PathState> DirectoryMoves::wait_for_move(NodePointer node, NodePointer request_directory,
                                              Duration probe_delay, Duration timeout) {
  Clock& clock = context_.clock;
  const Clock::Time start_time = clock.get_time();
  const auto state = std::make_shared<PathState>(PathState::kBusy);
  context_.requests.start_background_task(move_dentries(node, state));
  const std::function<bool()> is_finished = [&] { return *state != PathState::kBusy; };
  co_await clock.wait_until(is_finished, probe_delay);
  bool may_deadlock = false;
  if (!is_finished()) may_deadlock = co_await may_hold_lock(request_directory);
  const Clock::Time deadline = start_time + (may_deadlock ? kLockHolderTimeout : timeout);
  co_await clock.wait_until(is_finished, deadline - clock.get_time());
  co_return *state;
}

}  // namespace minitx::mount
