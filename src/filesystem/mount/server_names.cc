// The requests of Server about names and directories.
#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/durations.h"
#include "fs/directory.h"
#include "fs/errors.h"
#include "fs/holds.h"
#include "fs/inodes.h"
#include "mount/attributes.h"
#include "mount/permissions.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

// The offsets 1 and 2 follow "." and "..". Each further one is a cursor of the library plus 2.
constexpr off_t kDotEntryCount = 2;
// A longer attempt has waited for a node, and not only for syncs.
constexpr Duration kMaxAttemptDuration = std::chrono::milliseconds(500);
// How old the time that an update stores in a directory may be at its commit.
constexpr Duration kMaxTimestampAge = std::chrono::milliseconds(100);

class DirectoryBuffer {
 public:
  explicit DirectoryBuffer(size_t max_bytes) : bytes_(max_bytes, '\0') {}

  // Returns false if the entry does not fit.
  bool add_entry(const char* name, uint64_t inode_number, uint32_t type, off_t next_offset) {
    struct stat values = {};
    values.st_ino = inode_number;
    values.st_mode = type;
    const size_t free_bytes = bytes_.size() - used_bytes_;
    // libfuse does not use the request, which may be abandoned.
    const size_t entry_bytes =
        fuse_add_direntry(nullptr, &bytes_[used_bytes_], free_bytes, name, &values, next_offset);
    if (entry_bytes <= free_bytes) used_bytes_ += entry_bytes;
    return entry_bytes <= free_bytes;
  }
  void send_reply(Request& request) const {
    request.send_reply(fuse_reply_buf, bytes_.data(), used_bytes_);
  }

 private:
  Bytes bytes_;
  size_t used_bytes_ = 0;
};

// The kernel has just read the attributes of `parent`, for its permission check.
fs::CreateOptions make_create_options(const fuse_ctx& caller, const fs::Attributes& parent,
                                      mode_t mode, dev_t device) {
  const bool inherits_group = (parent.mode & S_ISGID) != 0;
  return {.permissions = mode | (inherits_group && S_ISDIR(mode) ? S_ISGID : 0),
          .user_id = caller.uid,
          .group_id = inherits_group ? parent.group_id : caller.gid,
          .type = mode & S_IFMT,
          .device = device};
}

Task<fs::Attributes> start_creation(fs::FileSystem& file_system, fs::InodeId directory,
                                    std::string name, const fs::CreateOptions& options,
                                    std::string link_target) {
  if (options.type == S_IFDIR)
    return file_system.make_directory(directory, std::move(name), options);
  if (options.type != S_IFLNK) return file_system.create(directory, std::move(name), options);
  return file_system.make_symlink(directory, std::move(name), std::move(link_target), options);
}

Task<bool> is_entry_stored(fs::Transaction& transaction, fs::Name name, fs::InodeId inode) {
  const fs::Probe probe = co_await fs::find_entry(transaction, name.directory, name.name);
  co_await transaction.commit();
  co_return probe.target == inode;
}

void record_named_node(Request& request, const NodePointer& node) {
  if (!node) return;
  node->kernel_size.record_locked_request();
  request.add_named_inode(node->get_inode().generation);
}

// Two clients that race wait for the same syncs, so without a random delay one can lose each time.
Task<> delay_next_attempt(fs::Volume& volume, Duration attempt_duration) {
  return volume.channel.sleep_for(std::min(attempt_duration, kMaxAttemptDuration) *
                                  (volume.random() % 32) / 16);
}

}  // namespace

template <typename T>
Task<T> Server::run_in_directory(Task<T> task) {
  fs::Result<T> result = co_await task.capture();
  if (result.ok()) co_return *std::move(result);
  if (!is_removal_race(result.error())) co_return result.error();
  co_return fs::make_errno(ENOENT, "{}", result.error().message);
}

Task<NodePointer> Server::add_node(Name name, fs::Attributes attributes, std::string link_target) {
  NodePointer node = nodes_.add_lookup(name, attributes);
  if (node->lookup_count > 1) co_return node;
  node->link_target = std::move(link_target);
  co_await file_system_.pin(attributes.inode);
  co_return node;
}

fuse_entry_param Server::make_entry(Node& node) const {
  node.kernel_size.record_reply(node.attributes.size);
  return {.ino = node.id,
          .attr = make_stat(node.attributes),
          .attr_timeout = to_seconds(options_.cache_timeout),
          .entry_timeout = to_seconds(options_.cache_timeout)};
}

Task<> Server::reply_entry(Request& request, Name name, fs::Attributes attributes,
                           std::string link_target) {
  const NodePointer node = co_await add_node(std::move(name), attributes, std::move(link_target));
  co_await kernel_cache_.start_delivery(node, request.get_caller().pid);
  const fuse_entry_param entry = make_entry(*node);
  if (!request.send_reply(fuse_reply_entry, &entry)) co_await drop_lookups(node, 1);
  co_return kDone;
}

Task<> Server::reply_from_parent(std::shared_ptr<Request*> request, fs::InodeId directory,
                                 Name name) {
  const NodePointer node = nodes_.find_node(name);
  if (*request == nullptr || !node || !S_ISDIR(node->attributes.mode)) co_return kDone;
  const auto stage = [&](fs::Transaction& transaction) {
    return is_entry_stored(transaction, {directory, name.name}, node->get_inode());
  };
  const auto is_stored = co_await fs::run_transaction(file_system_.get_volume(), stage).capture();
  if (!is_stored.ok() || !*is_stored || *request == nullptr || nodes_.find_node(name) != node) {
    co_return kDone;
  }
  fuse_entry_param entry = make_entry(*node);
  entry.attr_timeout = 0;
  if (std::exchange(*request, nullptr)->send_reply(fuse_reply_entry, &entry)) ++node->lookup_count;
  co_return kDone;
}

Task<fs::Attributes> Server::look_up_unless_moved(fs::InodeId directory, std::string name,
                                                  std::optional<RenameSource> source) {
  const fs::Attributes found = co_await file_system_.lookup(directory, name);
  if (!source || source->inode != found.inode) co_return found;
  if (!S_ISDIR(found.mode) && found.link_count > 1) {
    const auto current =
        co_await file_system_.lookup(source->directory, source->name.name).capture();
    if (current.ok() && current->inode == found.inode) co_return found;
  }
  co_return fs::make_errno(ENOENT, "another client has moved inode_number={} to name=\"{}\"",
                           found.inode.number, name);
}

Task<> Server::look_up(Request& request, Name name) {
  request.allow_interruption();
  const fs::InodeId directory = nodes_.get_node(name.parent_id)->get_inode();
  co_await check_access(request, nodes_.get_node(name.parent_id), X_OK);
  const pid_t thread_id = request.get_caller().pid;
  const bool is_open_retry = open_retries_.contains(thread_id);
  const std::optional<RenameSource> source = rename_sources_.find_source(thread_id, name);
  // Repeats if another mount frees the inode between the two operations.
  while (true) {
    const Clock::time_point start_time = Clock::now();
    const auto waiting_request = std::make_shared<Request*>(&request);
    request.set_delay_handler([this, waiting_request, directory, name] {
      requests_.start_background_task(reply_from_parent(waiting_request, directory, name));
    });
    const auto found = co_await look_up_unless_moved(directory, name.name, source).capture();
    if (std::exchange(*waiting_request, nullptr) == nullptr) co_return kDone;
    if (found.error().number == ENOENT && !request.is_abandoned()) nodes_.remove_name(name);
    // ENOENT is right only if it is the directory that does not exist.
    if (found.error().number == ESTALE) {
      co_await run_in_directory(file_system_.get_attributes(directory));
    }
    if (!found.ok()) co_return found.error();
    fs::Error error;
    std::string link_target;
    if (S_ISLNK(found->mode) && !nodes_.find_node(name.parent_id, found->inode)) {
      auto target = co_await file_system_.read_link(found->inode).capture();
      error = target.error();
      if (target.ok()) link_target = *std::move(target);
    } else if (S_ISREG(found->mode) && is_open_retry) {
      const fs::Result<> opened = co_await file_system_.open_inode(found->inode).capture();
      error = opened.error();
      if (opened.ok()) start_open_retry(request).opened_inode = found->inode;
    }
    if (error.number == ESTALE && !request.is_abandoned()) {
      co_await delay_next_attempt(file_system_.get_volume(), Clock::now() - start_time);
      continue;
    }
    if (error.number != 0) co_return error;
    // The thread of an abandoned request may be in its next call.
    if (options_.cache_timeout == Duration::zero() && !request.is_abandoned()) {
      rename_sources_.record_source(thread_id,
                                    source.value_or(RenameSource{name, directory, found->inode}));
    }
    co_return co_await reply_entry(request, std::move(name), *found, std::move(link_target));
  }
}

template <typename T>
Task<T> Server::run_directory_update(Request& request, Task<T> update, NodePointer parent,
                                     NodePointer other_node) {
  const Clock::time_point start_time = Clock::now();
  T result = co_await run_update(request, run_in_directory(std::move(update)), parent, other_node);
  if (Clock::now() - start_time <= kMaxTimestampAge) co_return result;
  // An update with a later time may have committed first, so that this one has changed no time.
  std::vector<fs::InodeId> directories(1, parent->get_inode());
  if (other_node && other_node != parent && S_ISDIR(other_node->attributes.mode)) {
    directories.push_back(other_node->get_inode());
  }
  for (const fs::InodeId directory : directories) {
    // One attempt suffices: a failed compare means that the time has changed.
    fs::Volume& volume = file_system_.get_volume();
    fs::AttemptHistory history;
    fs::Transaction transaction(volume, volume.channel.make_deadline(), history);
    (void)co_await fs::renew_write_time(transaction, directory).capture();
  }
  co_return result;
}

Task<fs::Attributes> Server::create_inode(Request& request, NodePointer parent, std::string name,
                                          fs::CreateOptions options, std::string link_target) {
  co_await check_access(request, parent, W_OK);
  auto creation = start_creation(file_system_, parent->get_inode(), std::move(name), options,
                                 std::move(link_target));
  co_return co_await run_directory_update(request, std::move(creation), parent);
}

Task<> Server::make_node(Request& request, Name name, mode_t mode, dev_t device,
                         std::string link_target) {
  const NodePointer parent = nodes_.get_node(name.parent_id);
  const fs::CreateOptions options =
      make_create_options(request.get_caller(), parent->attributes, mode, device);
  const fs::Attributes attributes =
      co_await create_inode(request, parent, name.name, options, link_target);
  co_return co_await reply_entry(request, std::move(name), attributes, std::move(link_target));
}

Task<std::optional<fs::Attributes>> Server::open_existing_file(Request& request, NodePointer parent,
                                                               std::string name, int flags) {
  auto found = co_await file_system_.lookup(parent->get_inode(), name).capture();
  if (found.error().number == ENOENT || found.error().number == ESTALE) co_return std::nullopt;
  if (!found.ok()) co_return found.error();
  const fuse_ctx& caller = request.get_caller();
  // The kernel checks no permission after a create. It does after ESTALE and a new lookup.
  const Access access = get_access(caller, *found, get_open_mask(flags));
  if (S_ISDIR(found->mode)) co_return fs::make_errno(EISDIR, "name=\"{}\" is a directory", name);
  if (S_ISREG(found->mode) && access == Access::kDenied) {
    co_return fs::make_errno(EACCES, "user_id={} may not open name=\"{}\"", caller.uid, name);
  }
  // Only the kernel applies fs.protected_regular, but it repeats an open only once.
  const bool may_be_protected = (parent->attributes.mode & S_ISVTX) != 0 &&
                                found->user_id != caller.uid && !open_retries_.contains(caller.pid);
  // The kernel would apply the size in this reply however late, also to existing mappings.
  const NodePointer known_node = nodes_.find_node(parent->id, found->inode);
  const bool is_open =
      known_node && known_node->open_count > 0 && !open_retries_.contains(caller.pid);
  if (!S_ISREG(found->mode) || access == Access::kUnknown || may_be_protected || is_open ||
      ((flags & O_TRUNC) != 0 && get_set_id_bits(found->mode) != 0)) {
    start_open_retry(request);
    co_return fs::make_errno(ESTALE, "another mount has created name=\"{}\"", name);
  }
  const fs::Result<> opened = co_await file_system_.open_inode(found->inode).capture();
  if (opened.error().number == ESTALE) co_return std::nullopt;
  if (!opened.ok()) co_return opened.error();
  if ((flags & O_TRUNC) == 0) co_return *found;
  Generations generations(1, parent->get_inode().generation);
  generations.push_back(found->inode.generation);
  fs::Result<> truncated = co_await requests_.begin_update(request, generations).capture();
  if (truncated.ok()) truncated = co_await file_system_.truncate(found->inode, 0).capture();
  if (!truncated.ok()) {
    close_in_background(found->inode);
    co_return truncated.error();
  }
  found->size = found->block_count = 0;
  co_return *found;
}

Task<> Server::create(Request& request, Name name, mode_t mode, fuse_file_info file) {
  const NodePointer parent = nodes_.get_node(name.parent_id);
  fs::CreateOptions options =
      make_create_options(request.get_caller(), parent->attributes, mode, 0);
  options.opens_inode = true;
  const std::string no_target;
  std::optional<fs::Attributes> attributes;
  bool is_created = false;
  while (!attributes) {
    const Clock::time_point start_time = Clock::now();
    const auto created =
        co_await create_inode(request, parent, name.name, options, no_target).capture();
    if (created.ok()) {
      attributes = *created;
      is_created = true;
    } else if (created.error().number == EEXIST && (file.flags & O_EXCL) == 0) {
      attributes = co_await open_existing_file(request, parent, name.name, file.flags);
      if (!attributes) {
        co_await delay_next_attempt(file_system_.get_volume(), Clock::now() - start_time);
      }
    } else {
      co_return created.error();
    }
  }
  const NodePointer node = co_await add_node(std::move(name), *attributes, no_target);
  if (!is_created) {
    const fs::Result<> announced = co_await announce_changes(request, node).capture();
    const auto refreshed = co_await refresh_kernel_cache(node, /*precedes_reply=*/false).capture();
    if (!announced.ok() || !refreshed.ok()) request.send_error(EIO);
  }
  const fuse_entry_param entry = make_entry(*node);
  open_handle(request, node, file);
  if (!request.send_reply(fuse_reply_create, &entry, &file)) {
    close_handle(file.fh);
    co_await drop_lookups(node, 1);
  }
  co_return kDone;
}

Task<> Server::link(Request& request, fuse_ino_t node_id, Name name) {
  const NodePointer node = nodes_.get_node(node_id);
  const NodePointer parent = nodes_.get_node(name.parent_id);
  node->kernel_size.record_locked_request();
  co_await check_access(request, parent, W_OK);
  auto update = file_system_.link(node->get_inode(), parent->get_inode(), name.name);
  co_await run_directory_update(request, std::move(update), parent, node);
  co_await refresh_attributes(node);
  co_await reply_entry(request, std::move(name), node->attributes, node->link_target);
  if (!request.is_abandoned()) {
    node->kernel_size.forced_size = node->attributes.size;
    ++node->kernel_size.forced_reply_count;
  }
  co_return kDone;
}

fs::RemovalTask Server::run_removal(Request& request, fs::RemovalTask removal, NodePointer parent,
                                    NodePointer new_parent) {
  co_await check_access(request, parent, W_OK);
  if (new_parent) co_await check_access(request, new_parent, W_OK);
  if (reclaims_.get_running_count() >= ReclaimTracker::kMaxRunningCount) {
    co_await reclaims_.wait_for_running_reclaims(kMaxAttemptDuration);
  }
  const pid_t thread_id = request.get_caller().pid;
  const bool is_retry = removal_retry_thread_ids_.erase(thread_id) > 0;
  const auto removed =
      co_await run_directory_update(request, std::move(removal), parent, new_parent).capture();
  if (removed.ok()) co_return *removed;
  if (removed.error().number != EAGAIN) co_return removed.error();
  // After ESTALE, the kernel repeats the call once, with new lookups.
  if (!is_retry) removal_retry_thread_ids_.insert(thread_id);
  co_return fs::Error{is_retry ? ENOENT : ESTALE, removed.error().message};
}

fs::RemovalCheck Server::make_target_check(const Request& request, const Name& name) const {
  fs::RemovalCheck check =
      make_removal_check(request.get_caller(), nodes_.get_node(name.parent_id)->attributes);
  // The kernel marks the directory of its lookup as removed, whichever the update removes.
  const NodePointer target = nodes_.find_node(name);
  if (target && S_ISDIR(target->attributes.mode)) check.expected_inode = target->get_inode();
  return check;
}

void Server::drop_stale_names(std::optional<fs::InodeId> inode) {
  if (!inode) return;
  std::vector<Name> names = nodes_.list_cached_names(*inode);
  if (names.empty()) return;
  requests_.start_background_task(kernel_cache_.invalidate_names(std::move(names)));
}

Task<> Server::remove_name(Request& request, Name name, bool expects_directory) {
  record_named_node(request, nodes_.find_node(name));
  const NodePointer parent = nodes_.get_node(name.parent_id);
  auto update = fs::run_name_removal(file_system_.get_volume(), parent->get_inode(), name.name,
                                     expects_directory, make_target_check(request, name));
  const auto removed = co_await run_removal(request, std::move(update), parent);
  if (request.send_success()) nodes_.remove_name(name);
  drop_stale_names(removed);
  co_return kDone;
}

Task<> Server::rename(Request& request, Name old_name, Name new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0)
    co_return fs::make_errno(EINVAL, "unsupported flags={}", flags);
  record_named_node(request, nodes_.find_node(old_name));
  record_named_node(request, nodes_.find_node(new_name));
  const auto mode = flags == 0 ? fs::RenameMode::kReplace : fs::RenameMode::kNoReplace;
  const NodePointer old_parent = nodes_.get_node(old_name.parent_id);
  const NodePointer new_parent = nodes_.get_node(new_name.parent_id);
  auto update = fs::run_rename(file_system_.get_volume(), old_parent->get_inode(), old_name.name,
                               new_parent->get_inode(), new_name.name, mode,
                               make_removal_check(request.get_caller(), old_parent->attributes),
                               make_target_check(request, new_name));
  const auto removed = co_await run_removal(request, std::move(update), old_parent, new_parent);
  if (request.send_success()) nodes_.move_name(old_name, new_name);
  drop_stale_names(removed);
  co_return kDone;
}

Task<> Server::read_directory(Request& request, uint64_t handle_id, size_t max_bytes,
                              off_t offset) {
  request.allow_interruption();
  const std::shared_ptr<Handle> listing = handles_.at(handle_id);
  const Node& node = *listing->node;
  const uint64_t cursor = std::max(offset, kDotEntryCount) - kDotEntryCount;
  if (offset == 0 || listing->entries.empty() || cursor < listing->first_cursor ||
      cursor >= listing->entries.back().next_cursor) {
    listing->entries =
        co_await run_in_directory(file_system_.read_directory(node.get_inode(), cursor));
    listing->first_cursor = cursor;
  }
  DirectoryBuffer buffer(max_bytes);
  if (offset < 1) buffer.add_entry(".", node.get_inode().number, S_IFDIR, 1);
  if (offset < 2) buffer.add_entry("..", node.attributes.parent_number, S_IFDIR, 2);
  for (const fs::DirectoryEntry& entry : listing->entries) {
    if (entry.next_cursor > cursor &&
        !buffer.add_entry(entry.name.c_str(), entry.inode.number, entry.inode.get_type(),
                          entry.next_cursor + kDotEntryCount)) {
      break;
    }
  }
  buffer.send_reply(request);
  co_return kDone;
}

}  // namespace minitx::mount
