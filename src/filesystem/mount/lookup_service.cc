#include "mount/lookup_service.h"

namespace minitx::mount {

Task<NodePointer> LookupService::add_node(Name name, Observation observed) {
  co_await evictor_.limit_node_count();
  while (true) {
    const NodePointer named_node = context_.nodes.find_node(name);
    NodePointer node = context_.nodes.record_name(name, observed.attributes);
    if (++node->lookup_count == 1) {
      // The kernel has no inode to correct, and a helper that uses a path would wait for this
      // lookup.
      node->inode->record_attributes(observed, context_.clock.get_time());
      node->kernel.reset_attributes(node->inode->attributes);
    }
    const bool is_renamed = node != named_node;
    if (is_renamed) ++node->renaming_lookup_count;
    const auto applied = co_await cache_.apply_attributes(node, observed).capture();
    if (is_renamed) --node->renaming_lookup_count;
    if (applied.ok() && !node->needs_replacement()) co_return node;
    references_.drop_lookups(node, 1);
    if (!applied.ok()) co_return applied.error();
  }
}

EntryReply LookupService::make_entry_reply(Node& node) const {
  return {node.id, cache_.make_attributes_reply(node, node.kernel.attributes)};
}

Task<> LookupService::send_entry(Request& request, Name name, fs::Attributes attributes,
                                 std::string link_target) {
  if (request.has_reply()) co_return kDone;
  const NodePointer node = co_await add_node(name, request.make_observation(attributes));
  if (!link_target.empty()) node->inode->link_target = std::move(link_target);
  co_await moves_.drop_former_dentry(node);
  moves_.expect_retry(request, node);
  if (!request.has_reply()) walks_.record_result(request.get_caller(), name, node);
  if (!request.send_reply(make_entry_reply(*node))) references_.drop_lookups(node, 1);
  co_return kDone;
}

Task<> LookupService::reply_from_parent(std::shared_ptr<Request*> request, fs::InodeId directory,
                                        Name name) {
  const NodePointer node = context_.nodes.find_node(name);
  if (*request == nullptr || !node || !node->is_directory()) co_return kDone;
  const auto inode = co_await context_.library.resolve_name(directory, name.name).capture();
  if (*request != nullptr && inode.ok() && *inode == node->get_inode_id() &&
      context_.nodes.find_node(name) == node &&
      (*request)->send_reply(EntryReply{node->id, {node->kernel.attributes}})) {
    ++node->lookup_count;
    walks_.record_result((*request)->get_caller(), name, node);
    walks_.record_wait((*request)->get_caller(), (*request)->get_wait_duration());
  }
  co_return kDone;
}

Task<> LookupService::reply_from_cache(Request& request, fs::InodeId directory, Name name) {
  const NodePointer node = context_.nodes.find_node(name);
  const auto is_cached = [&] {
    return node && node->is_regular_file() && node->kernel.has_unexpired_attributes &&
           !node->needs_replacement() && context_.clock.get_time() < node->inode->cache_deadline &&
           context_.nodes.find_node(name) == node && !open_retries_.expects_retry(name) &&
           !context_.requests.has_abandoned_update(node->get_inode_id().generation);
  };
  if (!is_cached()) co_return kDone;
  const auto inode = co_await context_.library.resolve_name(directory, name.name).capture();
  if (!inode.ok() || *inode != node->get_inode_id() || !is_cached()) co_return kDone;
  const Duration timeout = node->inode->cache_deadline - context_.clock.get_time();
  if (request.send_reply(EntryReply{node->id, {node->kernel.attributes, timeout}})) {
    ++node->lookup_count;
    walks_.record_result(request.get_caller(), name, node);
  }
  co_return kDone;
}

Task<fs::Attributes> LookupService::find_inode(Request& request, fs::InodeId directory, Name name) {
  const auto waiting_request = std::make_shared<Request*>(&request);
  request.set_delay_handler([this, waiting_request, directory, name] {
    context_.requests.start_background_task(reply_from_parent(waiting_request, directory, name));
  });
  const auto found = co_await context_.file_system.lookup(directory, name.name).capture();
  *waiting_request = nullptr;
  if (request.has_reply()) co_return fs::make_errno(EINTR, "the lookup has a reply");
  if (found.ok() || found.error().number == ENOENT) {
    const NodePointer node = context_.nodes.find_node(name);
    if (node && node->is_directory() && (!found.ok() || found->inode != node->get_inode_id())) {
      moves_.record_lost_name(node);
    }
  }
  if (found.ok()) co_return *found;
  if (found.error().number == ENOENT) {
    context_.nodes.remove_name(name);
    walks_.record_result(request.get_caller(), name, nullptr);
  }
  // ENOENT is right only if it is the directory that does not exist.
  if (found.error().number == ESTALE) {
    co_await context_.run_in_directory(context_.file_system.get_attributes(directory));
  }
  co_return found.error();
}

Task<std::string> LookupService::retain_inode(Name name, fs::InodeId inode) {
  if (inode.get_type() == S_IFLNK) {
    const NodePointer node = context_.nodes.find_node(name);
    if (node && node->get_inode_id() == inode && !node->inode->link_target.empty()) {
      co_return node->inode->link_target;
    }
    co_return co_await context_.file_system.read_link(inode);
  }
  if (inode.get_type() == S_IFREG && open_retries_.expects_retry(name)) {
    co_await open_retries_.hold_inode(inode);
  }
  co_return std::string();
}

Task<> LookupService::check_shared_node(Caller caller, Name name, fs::Attributes found) {
  NodeTable& nodes = context_.nodes;
  const NodePointer node = nodes.find_shared_node(found.inode);
  const std::optional<Name> earlier_name =
      node ? walks_.find_earlier_name(caller, *node) : std::nullopt;
  // The kernel itself repeats a rename that finds one directory in two parents.
  if (!earlier_name || *earlier_name == name ||
      (node->is_directory() ? earlier_name->parent_id != name.parent_id : found.link_count > 1)) {
    co_return kDone;
  }
  // A rename has the lock of the directory during both of its lookups.
  const bool is_unlocked = co_await context_.kernel.is_directory_unlocked(
      nodes.get_location(*nodes.get_node(name.parent_id)));
  if (is_unlocked || node->lookup_count == 0) co_return kDone;
  // If `name` has a dentry, the kernel repeats only this lookup. Otherwise it repeats the system
  // call, and a rename then finds that its old name is gone.
  if (nodes.find_node(name)) {
    nodes.remove_name(name);
  } else {
    if (nodes.find_node(*earlier_name) == node) nodes.remove_name(*earlier_name);
    if (caller.thread_id == kUnknownThreadId) node->anonymous_name.reset();
  }
  co_return fs::make_errno(ESTALE, "another client has moved inode_number={} to name=\"{}\"",
                           found.inode.number, name.name);
}

Task<> LookupService::look_up(Request& request, Name name) {
  return context_.run_walk(
      request, [this, &request, name = std::move(name)] { return look_up_once(request, name); });
}

Task<> LookupService::look_up_once(Request& request, Name name) {
  RequestTable& requests = context_.requests;
  const NodePointer parent = context_.nodes.get_node(name.parent_id);
  const fs::InodeId directory = parent->get_inode_id();
  const Caller& caller = request.get_caller();
  request.mark_as_walk();
  walks_.record_lookup(caller, name);
  walks_.limit_timeout(request);
  co_await moves_.restore_path(parent, name);
  co_await moves_.finish_moves(request, parent, name.name);
  co_await requests.wait_for_abandoned_updates(make_entry_key(directory, name.name));
  co_await reply_from_cache(request, directory, name);
  if (request.has_reply()) co_return kDone;
  while (true) {
    const Clock::Time start_time = context_.clock.get_time();
    const fs::Attributes found = co_await find_inode(request, directory, name);
    if (!S_ISDIR(found.mode) && requests.has_abandoned_update(found.inode.generation)) {
      co_await requests.wait_for_abandoned_updates(found.inode.generation);
      continue;
    }
    fs::Result<std::string> link_target = co_await retain_inode(name, found.inode).capture();
    if (request.has_reply()) co_return kDone;
    if (link_target.ok()) {
      co_await check_shared_node(caller, name, found);
      if (S_ISDIR(found.mode)) co_await moves_.prevent_cycle(request, parent, found.inode);
      co_await send_entry(request, std::move(name), found, *std::move(link_target));
      co_return kDone;
    }
    if (link_target.error().number != ESTALE) co_return link_target.error();
    co_await open_retries_.delay_next_attempt(start_time);
  }
}

}  // namespace minitx::mount
