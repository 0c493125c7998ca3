#include "mount/attribute_service.h"

#include <unistd.h>

#include "mount/permissions.h"

namespace minitx::mount {
namespace {

// Returns the attributes of an inode that another mount has freed just after `changes`.
fs::Attributes make_freed_attributes(fs::Attributes attributes,
                                     const fs::AttributeChanges& changes = {}) {
  const uint32_t permissions = changes.permissions.value_or(attributes.mode) & ALLPERMS;
  attributes.mode = (attributes.mode & S_IFMT) | permissions;
  attributes.user_id = changes.user_id.value_or(attributes.user_id);
  attributes.group_id = changes.group_id.value_or(attributes.group_id);
  attributes.size = changes.size.value_or(attributes.size);
  attributes.access_time = changes.access_time.value_or(attributes.access_time);
  attributes.modification_time = changes.modification_time.value_or(attributes.modification_time);
  attributes.link_count = 0;
  return attributes;
}

// With FUSE_HANDLE_KILLPRIV_V2, an empty request is what remains of a removal of set-id bits.
bool is_empty(const fs::AttributeChanges& changes) {
  return !changes.user_id && !changes.group_id && !changes.permissions && !changes.size &&
         !changes.access_time && !changes.modification_time;
}

// The kernel has checked no permission for an empty request. It comes from a chown to -1 and -1,
// which needs the owner, or it precedes a write or an allocation, which clears the bits itself.
fs::UpdateOptions make_empty_update_options(const Request& request) {
  const auto check_owner = [&request](const fs::Attributes& current) -> std::optional<fs::Error> {
    if (!has_set_id_bits(current)) return std::nullopt;
    const Caller caller = request.identify_caller();
    if (is_owner_or_root(caller, current)) return std::nullopt;
    return fs::make_errno(EACCES, "only the owner may clear set-id bits: user_id={} owner_id={}",
                          caller.user_id, current.user_id);
  };
  return {.clears_set_id_bits = true, .check_permission = check_owner};
}

fs::UpdateOptions make_update_options(const Request& request, const KernelInode& kernel,
                                      const AttributeUpdate& update) {
  const fs::AttributeChanges& changes = update.changes;
  if (is_empty(changes)) return make_empty_update_options(request);
  fs::UpdateOptions options;
  if (changes.size) options = make_content_update_options(request.get_caller());
  if (changes.user_id || changes.group_id) options.clears_set_id_bits = true;
  if (update.has_handle) return options;
  // The kernel has checked this call without a request for the attributes.
  options.check_permission = [&request, checked = kernel.attributes,
                              is_outdated = kernel.is_outdated(),
                              allows_writers = changes.size || update.sets_current_times](
                                 const fs::Attributes& current) -> std::optional<fs::Error> {
    if (!is_outdated && has_same_permissions(current, checked)) return std::nullopt;
    const Caller caller = request.identify_caller();
    if (is_owner_or_root(caller, current) ||
        (allows_writers && is_access_certain(caller, current, W_OK))) {
      return std::nullopt;
    }
    return fs::make_errno(EPERM, "the permissions have changed: user_id={} owner_id={} mode={:#o}",
                          caller.user_id, current.user_id, current.mode);
  };
  return options;
}

}  // namespace

Task<> AttributeService::get_attributes(Request& request, FuseNodeId node_id, AttributeUse use) {
  return context_.run_walk(request, [this, &request, node_id, use] {
    return get_attributes_once(request, node_id, use);
  });
}

Task<> AttributeService::get_attributes_once(Request& request, FuseNodeId node_id,
                                             AttributeUse use) {
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  if (use == AttributeUse::kSeek) node->kernel.record_locked_request();
  // The kernel sends this request after FUSE_CREATE, within the same open.
  if (node->creating_handle_id != 0) request.record_other_effect();
  if (node->creating_handle_id != 0 && node->writable_handle_count > 0)
    co_await context_.kernel.deny_write_leases(node_id);
  if (use == AttributeUse::kStat) request.mark_as_walk();
  if (node->is_directory()) walks_.limit_check_timeout(request);
  // Every path through a directory needs its attributes, also if it avoids the abandoned name.
  if (!node->is_directory())
    co_await context_.requests.wait_for_abandoned_updates(inode.generation);
  const auto found = co_await context_.file_system.get_attributes(inode).capture();
  if (!found.ok() && !Context::is_removal_race(found.error())) co_return found.error();
  const Observation observed = request.make_observation(
      found.ok() ? *found : make_freed_attributes(node->inode->attributes));
  node->is_freed |= !found.ok();
  if (node->is_directory()) {
    co_await moves_.correct_parent(request, node, observed.attributes);
    const NodePointer previous =
        context_.nodes.find_node(walks_.exchange_checked_directory(request.get_caller(), node_id));
    if (previous && previous != node) {
      co_await moves_.correct_ancestors(previous, node);
      co_await moves_.correct_ancestors(node, node);
    }
  }
  Task<fs::Attributes> correction = use == AttributeUse::kStat
                                        ? cache_.apply_permissions(node, observed)
                                        : cache_.apply_size(request, node, observed);
  const fs::Attributes applied = co_await correction;
  if (node->is_directory() && !request.has_reply())
    walks_.record_directory_check(request.get_caller());
  request.send_reply(cache_.make_attributes_reply(*node, applied));
  co_return kDone;
}

Task<fs::Attributes> AttributeService::truncate_to_kernel_size(NodePointer node,
                                                               fs::AttributeChanges changes,
                                                               fs::UpdateOptions options) {
  const fs::Attributes found = co_await context_.file_system.get_attributes(node->get_inode_id());
  const auto [offset, size, data_version] = node->kernel.last_extension;
  const bool keeps_size = found.size == changes.size;
  if (!keeps_size &&
      (offset != changes.size || found.size != size || found.data_version != data_version)) {
    co_return fs::make_errno(EAGAIN, "another client has changed the size of inode_number={}",
                             found.inode.number);
  }
  options.expected_data_version = found.data_version;
  options.expected_size = found.size;
  const auto changed =
      co_await context_.library.set_attributes(found.inode, changes, options).capture();
  if (changed.ok()) co_return *changed;
  // The truncation then counts as preceding the change that has made it fail.
  if (keeps_size && changed.error().number == EAGAIN) co_return found;
  co_return changed.error();
}

Task<> AttributeService::set_attributes(Request& request, FuseNodeId node_id,
                                        AttributeUpdate update) {
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  node->kernel.record_locked_request();
  const fs::UpdateOptions options = make_update_options(request, node->kernel, update);
  const bool may_be_cleanup = update.has_handle && update.changes.size &&
                              node->kernel.may_be_exact_size(*update.changes.size);
  co_await context_.requests.begin_update(request, inode);
  const std::function<Task<fs::Attributes>()> make_task = [&] {
    if (may_be_cleanup) return truncate_to_kernel_size(node, update.changes, options);
    return context_.library.set_attributes(inode, update.changes, options);
  };
  fs::Result<fs::Attributes> current = co_await context_.retry_while_text_busy(make_task).capture();
  if (current.ok() && update.changes.size) {
    co_await notices_.announce_truncation(request, *current, node);
  } else if (current.ok() && (node->is_regular_file() || node->is_directory()) &&
             update.changes.user_id) {
    co_await notices_.announce_change(request, inode, node);
  }
  LockedReply reply;
  // No mount frees an open file, so ESTALE then means that this mount has expired and lost it.
  const bool is_open_file = node->is_regular_file() && node->handle_count > 0;
  if (Context::is_removal_race(current.error()) && !is_open_file) {
    current = make_freed_attributes(node->inode->attributes, update.changes);
  } else if (current.error().number == EACCES) {
    if (node->writable_handle_count == 0) reply.message = StatusReply{EPERM};
    current = co_await context_.file_system.get_attributes(inode).capture();
  } else if (current.error().number == EPERM || current.error().number == EAGAIN) {
    reply.message =
        current.error().number == EPERM ? StatusReply{ESTALE} : make_stale_size_reply(*node);
    current = co_await context_.file_system.get_attributes(inode).capture();
  }
  if (!current.ok()) co_return current.error();

  co_return co_await cache_.reply_under_lock(request, node, request.make_observation(*current),
                                             reply);
}

Task<> AttributeService::read_link(Request& request, FuseNodeId node_id) {
  request.send_reply(LinkTargetReply{context_.nodes.get_node(node_id)->inode->link_target});
  co_return kDone;
}

Task<> AttributeService::get_usage(Request& request) {
  co_await references_.wait_for_freed_space();
  const fs::Usage usage = co_await context_.file_system.get_usage();
  request.send_reply(usage);
  co_return kDone;
}

}  // namespace minitx::mount
