#include "mount/name_service.h"

#include <fcntl.h>

#include <cstdio>

#include "mount/permissions.h"

namespace minitx::mount {
namespace {

// A name that stays a symbolic link for this long is no longer being replaced.
constexpr Duration kReplacementTimeout = std::chrono::milliseconds(500);

fs::CreateOptions make_create_options(const Caller& caller, const fs::Attributes& directory,
                                      uint32_t mode, uint64_t device) {
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  return {.permissions = mode | (inherits_group && S_ISDIR(mode) ? S_ISGID : 0),
          .user_id = caller.user_id,
          .group_id = inherits_group ? directory.group_id : caller.group_id,
          .type = mode & S_IFMT,
          .device = device};
}

Task<fs::Attributes> start_creation(fs::FileSystem& file_system, fs::InodeId directory,
                                    const std::string& name, const fs::CreateOptions& options,
                                    std::string link_target) {
  if (options.type == S_IFDIR) return file_system.make_directory(directory, name, options);
  if (options.type != S_IFLNK) return file_system.create(directory, name, options);
  return file_system.make_symlink(directory, name, std::move(link_target), options);
}

}  // namespace

NameService::Entry NameService::make_entry(Name name) const {
  const fs::Attributes& directory = context_.nodes.get_node(name.parent_id)->kernel.attributes;
  NodePointer node = context_.nodes.find_node(name);
  return {std::move(name), directory, std::move(node)};
}

fs::Result<NameService::Entry> NameService::take_found_entry(const Request& request, Name name) {
  const auto found = walks_.take_found_node(request.get_caller(), name);
  if (!found) {
    return fs::make_errno(ESTALE, "another client has changed the inode of name=\"{}\"", name.name);
  }
  Entry entry = make_entry(std::move(name));
  entry.node = found->node;
  entry.is_node_certain = found->is_certain;
  return entry;
}

UpdateKeys NameService::make_update_keys(const Entry& entry, UpdateKeys keys) {
  keys.push_back(entry.directory.inode.generation);
  keys.push_back(make_entry_key(entry.directory.inode, entry.name.name));
  if (entry.node) keys.push_back(entry.node->get_inode_id().generation);
  return keys;
}

fs::RemovalCheck NameService::make_removal_check(const Request& request, const Entry& entry) {
  fs::RemovalCheck check;
  const Caller& caller = request.get_caller();
  if ((entry.directory.mode & S_ISVTX) != 0 &&
      !is_owner_or_root(request.identify_caller(), entry.directory)) {
    // The kernel has applied the rule of the sticky bit to the inode of its lookup.
    const uint32_t checked_id = entry.node && entry.is_node_certain
                                    ? entry.node->kernel.attributes.user_id
                                    : caller.user_id;
    check.is_owner_allowed = [caller, checked_id](uint32_t user_id) {
      return user_id == caller.user_id || user_id == checked_id;
    };
  }
  // The kernel marks the directory of its lookup as removed, whichever the update removes.
  if (entry.node && entry.node->is_directory()) check.expected_inode = entry.node->get_inode_id();
  return check;
}

Task<fs::Attributes> NameService::run_creation(Request& request, const Entry& entry,
                                               Task<fs::Attributes> creation) {
  // The caller has the directory's lock, so no removal depends on an earlier lookup.
  walks_.take_found_node(request.get_caller(), entry.name);
  co_await context_.requests.begin_update(request, make_update_keys(entry));
  co_return co_await context_.run_in_directory(std::move(creation));
}

Task<> NameService::make_node(Request& request, Name name, uint32_t mode, uint64_t device,
                              std::string link_target) {
  const Entry entry = make_entry(std::move(name));
  const fs::CreateOptions options =
      make_create_options(request.get_caller(), entry.directory, mode, device);
  auto creation = start_creation(context_.file_system, entry.directory.inode, entry.name.name,
                                 options, link_target);
  const fs::Attributes attributes = co_await run_creation(request, entry, std::move(creation));
  co_return co_await lookups_.send_entry(request, entry.name, attributes, std::move(link_target));
}

Task<fs::Attributes> NameService::truncate_file(Request& request, fs::InodeId inode) {
  co_await context_.requests.begin_update(request, inode);
  const fs::AttributeChanges changes = {.size = 0};
  const fs::UpdateOptions options = make_content_update_options(request.get_caller());
  const fs::Attributes truncated =
      co_await context_.library.set_attributes(inode, changes, options);
  co_await notices_.announce_truncation(request, truncated, nullptr);
  co_return truncated;
}

Task<bool> NameService::wait_for_removal(const Entry& entry, fs::InodeId inode) {
  Clock& clock = context_.clock;
  const Clock::Time deadline =
      clock.get_time() + std::min(kReplacementTimeout, context_.options.timeout / 4);
  while (clock.get_time() < deadline) {
    const auto current =
        co_await context_.library.resolve_name(entry.directory.inode, entry.name.name).capture();
    if (!current.ok() || *current != inode) co_return true;
    co_await clock.sleep_for(std::chrono::milliseconds(1));
  }
  co_return false;
}

Task<std::optional<fs::Attributes>> NameService::open_existing_file(Request& request,
                                                                    const Entry& entry,
                                                                    int open_flags,
                                                                    fs::OpenAccess access) {
  const std::string& name = entry.name.name;
  const auto found = co_await context_.file_system.lookup(entry.directory.inode, name).capture();
  if (found.error().number == ENOENT || found.error().number == ESTALE) co_return std::nullopt;
  if (!found.ok()) co_return found.error();
  if (S_ISDIR(found->mode)) co_return fs::make_errno(EISDIR, "name=\"{}\" is a directory", name);
  // The reply cannot name a link, and the kernel may have used its only repetition of the call.
  if (S_ISLNK(found->mode) && open_retries_.expects_retry(entry.name)) {
    const bool is_removed = co_await wait_for_removal(entry, found->inode);
    open_retries_.expect_retry(entry.name);
    if (is_removed) co_return std::nullopt;
  }
  // The kernel checks no permission after a create, nor fs.protected_regular. It does after ESTALE
  // and a new lookup, but it repeats an open only once.
  const Caller caller = request.identify_caller();
  const bool may_be_protected = (entry.directory.mode & S_ISVTX) != 0 &&
                                found->user_id != caller.user_id &&
                                !open_retries_.expects_retry(entry.name);
  if (!S_ISREG(found->mode) || may_be_protected ||
      !is_access_certain(caller, *found, get_open_mask(open_flags))) {
    open_retries_.expect_retry(entry.name);
    co_return fs::make_errno(ESTALE, "another mount has created name=\"{}\"", name);
  }
  const fs::OpenOptions options = {.access = access};
  const auto opened = co_await context_.library.open_inode(found->inode, options).capture();
  if (opened.error().number == ESTALE) co_return std::nullopt;
  if (!opened.ok()) co_return opened.error();
  if ((open_flags & O_TRUNC) == 0) co_return *opened;
  const auto truncated = co_await truncate_file(request, found->inode).capture();
  if (truncated.ok()) co_return *truncated;
  references_.start_close(found->inode, options.access);
  co_return truncated.error();
}

Task<> NameService::create_file(Request& request, Name name, uint32_t mode, int open_flags) {
  const Entry entry = make_entry(std::move(name));
  const fs::CreateOptions options =
      make_create_options(request.get_caller(), entry.directory, mode, 0);
  const fs::OpenAccess access = get_open_access(open_flags);
  std::optional<fs::Attributes> attributes;
  while (!attributes) {
    const Clock::Time start_time = context_.clock.get_time();
    auto creation =
        context_.library.create_and_open(entry.directory.inode, entry.name.name, options, access);
    const auto created = co_await run_creation(request, entry, std::move(creation)).capture();
    if (created.ok()) {
      attributes = *created;
    } else if (created.error().number == EEXIST && (open_flags & O_EXCL) == 0) {
      attributes = co_await open_existing_file(request, entry, open_flags, access);
      if (!attributes) co_await open_retries_.delay_next_attempt(start_time);
    } else {
      co_return created.error();
    }
  }
  // The kernel applies this reply however late, so it must not go to an existing node.
  context_.nodes.remove_name(entry.name);
  const auto node =
      co_await lookups_.add_node(entry.name, request.make_observation(*attributes)).capture();
  if (!node.ok()) {
    references_.start_close(attributes->inode, access);
    co_return node.error();
  }
  const OpenReply file = files_.add_handle(*node, open_flags, access);
  (*node)->creating_handle_id = file.handle_id;
  CreateReply reply = {lookups_.make_entry_reply(**node), file};
  // The open then sends FUSE_GETATTR, during which the mount can deny write leases.
  reply.entry.inode.timeout = {};
  if (!request.send_reply(reply)) {
    files_.remove_handle(file.handle_id);
    references_.drop_lookups(*node, 1);
  }
  co_return kDone;
}

Task<> NameService::add_link(Request& request, FuseNodeId node_id, Name name) {
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  const Entry entry = make_entry(std::move(name));
  const UpdateKeys keys = make_update_keys(entry, UpdateKeys(1, inode.generation));
  co_await context_.requests.begin_update(request, keys);
  auto update = context_.library.link(inode, entry.directory.inode, entry.name.name);
  const fs::Attributes attributes = co_await context_.run_in_directory(std::move(update));
  context_.nodes.remove_name(entry.name);
  co_return co_await lookups_.send_entry(request, entry.name, attributes, node->inode->link_target);
}

Task<bool> NameService::run_removal(Request& request, fs::RemovalTask removal,
                                    const Entry& target) {
  auto update = references_.run_removal(std::move(removal), target.node);
  const fs::Result<> removed = co_await context_.run_in_directory(std::move(update)).capture();
  // A RemovalCheck has failed. After ESTALE, the kernel repeats its lookups and its checks.
  if (removed.error().number == EAGAIN || removed.error().number == EPERM) {
    co_return fs::make_errno(ESTALE, "{}", removed.error().message);
  }
  if (!removed.ok()) co_return removed.error();
  if (target.node) {
    target.node->inode->cache_deadline = {};
    // The link count of the other names has changed.
    for (const FuseNodeId id : target.node->inode->watched_node_ids) {
      if (id != target.node->id) context_.kernel.expire_attributes(id);
    }
  }
  context_.nodes.remove_name(target.name);
  co_return request.send_success();
}

Task<> NameService::remove_name(Request& request, Name name, bool expects_directory) {
  const fs::Result<Entry> found = take_found_entry(request, std::move(name));
  if (!found.ok()) co_return found.error();
  const Entry& entry = *found;
  co_await context_.requests.begin_update(request, make_update_keys(entry));
  auto removal =
      context_.library.remove_name(entry.directory.inode, entry.name.name, expects_directory,
                                   make_removal_check(request, entry));
  co_await run_removal(request, std::move(removal), entry);
  co_return kDone;
}

Task<> NameService::move_name(Request& request, Name old_name, Name new_name, unsigned flags) {
  walks_.limit_timeout(request, PathWalks::kMinUpdateTimeout);
  const fs::Result<Entry> found_source = take_found_entry(request, std::move(old_name));
  const fs::Result<Entry> found_target = take_found_entry(request, std::move(new_name));
  walks_.finish_call(request.get_caller());
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return fs::make_errno(EINVAL, "unsupported flags={}", flags);
  }
  if (!found_source.ok()) co_return found_source.error();
  if (!found_target.ok()) co_return found_target.error();
  const Entry& source = *found_source;
  const Entry& target = *found_target;
  const UpdateKeys keys = make_update_keys(target, make_update_keys(source));
  co_await context_.requests.begin_update(request, keys);
  fs::RemovalCheck source_check = make_removal_check(request, source);
  source_check.expected_inode.reset();
  auto removal = context_.library.rename(
      source.directory.inode, source.name.name, target.directory.inode, target.name.name,
      flags == 0 ? fs::RenameMode::kReplace : fs::RenameMode::kNoReplace, source_check,
      make_removal_check(request, target));
  const bool is_delivered = co_await run_removal(request, std::move(removal), target);
  if (source.node) source.node->inode->cache_deadline = {};
  if (is_delivered && source.node && source.node->lookup_count > 0) {
    context_.nodes.set_name(*source.node, target.name);
    source.node->anonymous_name.reset();
  }
  co_return kDone;
}

}  // namespace minitx::mount
