#include "mount/server.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdio>
#include <limits>
#include <utility>

#include "base/durations.h"
#include "fs/errors.h"
#include "fs/transaction.h"

namespace minitx::mount {
namespace {

using fs::kDone;

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr Duration kForgetTimeout = std::chrono::seconds(1);
// The offsets 1 and 2 follow "." and "..". Each further one is a cursor of the library plus 2.
constexpr off_t kDotEntryCount = 2;

timespec make_timespec(fs::Timestamp time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time));
  return {seconds.count(), (Duration(time) - seconds).count()};
}

// Clamps to the years 1678 to 2262.
fs::Timestamp make_timestamp(timespec time) {
  constexpr int64_t kMaxSeconds = std::numeric_limits<int64_t>::max() / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond +
         time.tv_nsec;
}

struct stat make_stat(const fs::Attributes& attributes) {
  struct stat values = {};
  values.st_ino = attributes.inode.number;
  values.st_mode = attributes.mode;
  values.st_nlink = attributes.link_count;
  values.st_uid = attributes.user_id;
  values.st_gid = attributes.group_id;
  values.st_rdev = attributes.device;
  values.st_size = attributes.size;
  values.st_blocks = attributes.block_count * (fs::kBlockBytes / S_BLKSIZE);
  // Programs size their buffers by this, and each write is an exchange.
  values.st_blksize = 128 << 10;
  values.st_atim = make_timespec(attributes.access_time);
  values.st_mtim = make_timespec(attributes.modification_time);
  values.st_ctim = make_timespec(attributes.change_time);
  return values;
}

fs::AttributeChanges make_changes(const struct stat& values, int field_mask) {
  const auto has_field = [&](int field) { return (field_mask & field) != 0; };
  fs::AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) changes.permissions = values.st_mode;
  if (has_field(FUSE_SET_ATTR_UID)) changes.user_id = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) changes.group_id = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) changes.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) changes.access_time = make_timestamp(values.st_atim);
  if (has_field(FUSE_SET_ATTR_MTIME)) changes.modification_time = make_timestamp(values.st_mtim);
  // The kernel's clock is coarser than the library's, so its "now" can precede an earlier write.
  if (has_field(FUSE_SET_ATTR_ATIME_NOW)) changes.access_time = fs::get_current_time();
  if (has_field(FUSE_SET_ATTR_MTIME_NOW)) changes.modification_time = fs::get_current_time();
  return changes;
}

class DirectoryBuffer {
 public:
  DirectoryBuffer(fuse_req_t request, size_t max_bytes)
      : request_(request), bytes_(max_bytes, '\0') {}

  // Returns false if the entry does not fit.
  bool add_entry(const char* name, uint64_t inode_number, uint32_t type, off_t next_offset) {
    struct stat values = {};
    values.st_ino = inode_number;
    values.st_mode = type;
    const size_t free_bytes = bytes_.size() - used_bytes_;
    const size_t entry_bytes =
        fuse_add_direntry(request_, &bytes_[used_bytes_], free_bytes, name, &values, next_offset);
    if (entry_bytes <= free_bytes) used_bytes_ += entry_bytes;
    return entry_bytes <= free_bytes;
  }
  void send_reply() const { fuse_reply_buf(request_, bytes_.data(), used_bytes_); }

 private:
  fuse_req_t request_;
  Bytes bytes_;
  size_t used_bytes_ = 0;
};

}  // namespace

Server::Server(Duration cache_timeout) : cache_timeout_seconds_(to_seconds(cache_timeout)) {}

void Server::attach(fs::FileSystem& file_system) {
  file_system_ = &file_system;
  nodes_[FUSE_ROOT_ID].attributes.inode = file_system.get_root();
}

Task<fuse_entry_param> Server::make_entry(fs::Attributes attributes) {
  Node& node = nodes_[attributes.inode.generation];
  node.attributes = attributes;
  if (node.lookup_count++ == 0) co_await file_system_->pin(attributes.inode);
  co_return fuse_entry_param{.ino = attributes.inode.generation,
                             .attr = make_stat(attributes),
                             .attr_timeout = cache_timeout_seconds_,
                             .entry_timeout = cache_timeout_seconds_};
}

Task<> Server::reply_entry(fuse_req_t request, Task<fs::Attributes> task) {
  const fs::Attributes attributes = co_await task;
  const fuse_entry_param entry = co_await make_entry(attributes);
  if (fuse_reply_entry(request, &entry) != 0) co_await drop_lookups(entry.ino, 1);
  co_return kDone;
}

Task<> Server::drop_lookups(fuse_ino_t node, uint64_t lookup_count) {
  if (node == FUSE_ROOT_ID || (nodes_.at(node).lookup_count -= lookup_count) > 0) co_return kDone;
  const fs::InodeId inode = get_inode(node);
  nodes_.erase(node);
  co_return co_await reclaims_.run_unpin(file_system_->unpin(inode));
}

Task<> Server::forget(fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
  fuse_reply_none(request);
  return drop_lookups(node, lookup_count);
}

Task<> Server::reply_removal(fuse_req_t request, Task<> removal) {
  if (reclaims_.get_running_count() >= ReclaimTracker::kMaxRunningCount) {
    co_await reclaims_.wait_for_running_reclaims();
  }
  co_await removal;
  fuse_reply_err(request, 0);
  co_return kDone;
}

Task<> Server::look_up(fuse_req_t request, Name name) {
  return reply_entry(request, file_system_->lookup(get_inode(name.parent), std::move(name.name)));
}

Task<> Server::get_attributes(fuse_req_t request, fuse_ino_t node) {
  const fs::Attributes attributes = co_await file_system_->get_attributes(get_inode(node));
  nodes_.at(node).attributes = attributes;
  const struct stat values = make_stat(attributes);
  fuse_reply_attr(request, &values, cache_timeout_seconds_);
  co_return kDone;
}

Task<> Server::set_attributes(fuse_req_t request, fuse_ino_t node, struct stat values,
                              int field_mask) {
  co_await file_system_->set_attributes(get_inode(node), make_changes(values, field_mask));
  co_return co_await get_attributes(request, node);
}

Task<> Server::read_link(fuse_req_t request, fuse_ino_t node) {
  const std::string target = co_await file_system_->read_link(get_inode(node));
  fuse_reply_readlink(request, target.c_str());
  co_return kDone;
}

Task<fs::Attributes> Server::create_inode(fuse_req_t request, Name name, mode_t mode, dev_t device,
                                          std::string link_target) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  // The kernel has just read the parent's attributes, for its permission check.
  const fs::Attributes& parent = nodes_.at(name.parent).attributes;
  const bool inherits_group = (parent.mode & S_ISGID) != 0;
  const fs::CreateOptions options = {
      .permissions = mode | (inherits_group && S_ISDIR(mode) ? S_ISGID : 0),
      .user_id = caller.uid,
      .group_id = inherits_group ? parent.group_id : caller.gid,
      .type = mode & S_IFMT,
      .device = device};
  if (S_ISDIR(mode))
    return file_system_->make_directory(parent.inode, std::move(name.name), options);
  if (!S_ISLNK(mode)) return file_system_->create(parent.inode, std::move(name.name), options);
  return file_system_->make_symlink(parent.inode, std::move(name.name), std::move(link_target),
                                    options);
}

Task<> Server::make_node(fuse_req_t request, Name name, mode_t mode, dev_t device,
                         std::string link_target) {
  return reply_entry(request,
                     create_inode(request, std::move(name), mode, device, std::move(link_target)));
}

Task<> Server::create(fuse_req_t request, Name name, mode_t mode, fuse_file_info file) {
  const std::string no_target;
  const auto created = co_await create_inode(request, name, mode, 0, no_target).capture();
  if (created.error().number == EEXIST && (file.flags & O_EXCL) == 0) {
    // Another mount created the name. On ESTALE the kernel looks it up again, and opens it.
    co_return fs::make_errno(ESTALE, "{}", created.error().message);
  }
  if (!created.ok()) co_return created.error();
  const fuse_entry_param entry = co_await make_entry(*created);
  file.fh = open_handle(created->inode);
  if (fuse_reply_create(request, &entry, &file) != 0) {
    handles_.erase(file.fh);
    co_await drop_lookups(entry.ino, 1);
  }
  co_return kDone;
}

Task<> Server::link(fuse_req_t request, fuse_ino_t node, Name name) {
  co_await file_system_->link(get_inode(node), get_inode(name.parent), name.name);
  co_return co_await reply_entry(request, file_system_->get_attributes(get_inode(node)));
}

Task<> Server::unlink(fuse_req_t request, Name name) {
  return reply_removal(request, file_system_->unlink(get_inode(name.parent), std::move(name.name)));
}

Task<> Server::remove_directory(fuse_req_t request, Name name) {
  return reply_removal(
      request, file_system_->remove_directory(get_inode(name.parent), std::move(name.name)));
}

Task<> Server::rename(fuse_req_t request, Name old_name, Name new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0)
    co_return fs::make_errno(EINVAL, "unsupported flags={}", flags);
  const auto mode = flags == 0 ? fs::RenameMode::kReplace : fs::RenameMode::kNoReplace;
  co_return co_await reply_removal(
      request, file_system_->rename(get_inode(old_name.parent), old_name.name,
                                    get_inode(new_name.parent), new_name.name, mode));
}

uint64_t Server::open_handle(fs::InodeId inode) {
  handles_[++last_handle_].inode = inode;
  return last_handle_;
}

Task<> Server::open(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  file.fh = open_handle(get_inode(node));
  if (fuse_reply_open(request, &file) != 0) handles_.erase(file.fh);
  co_return kDone;
}

Task<> Server::release(fuse_req_t request, uint64_t handle) {
  handles_.erase(handle);
  fuse_reply_err(request, 0);
  co_return kDone;
}

void Server::handle_rollback() {
  for (auto& entry : handles_) entry.second.has_unreported_rollback = true;
}

Task<> Server::sync(fuse_req_t request, uint64_t handle) {
  const fs::Result<> synced = co_await file_system_->sync().capture();
  if (std::exchange(handles_.at(handle).has_unreported_rollback, false)) {
    co_return fs::make_errno(EIO, "fsync fails after a rollback: handle={}", handle);
  }
  if (!synced.ok()) co_return synced.error();
  fuse_reply_err(request, 0);
  co_return kDone;
}

Task<> Server::read(fuse_req_t request, fuse_ino_t node, size_t length, off_t offset) {
  const Bytes data = co_await file_system_->read(get_inode(node), offset, length);
  fuse_reply_buf(request, data.data(), data.size());
  co_return kDone;
}

Task<> Server::write(fuse_req_t request, fuse_ino_t node, Bytes data, off_t offset) {
  const size_t length = data.size();
  co_await file_system_->write(get_inode(node), offset, std::move(data));
  fuse_reply_write(request, length);
  co_return kDone;
}

Task<> Server::allocate(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length) {
  if (mode != 0) co_return fs::make_errno(EOPNOTSUPP, "unsupported fallocate mode={}", mode);
  constexpr off_t kStepBytes = fs::kMaxTransferBytes;
  for (; length > 0; offset += kStepBytes, length -= kStepBytes) {
    const off_t step_bytes = std::min(length, kStepBytes);
    co_await file_system_->allocate_bytes(get_inode(node), offset, step_bytes);
  }
  fuse_reply_err(request, 0);
  co_return kDone;
}

Task<> Server::read_directory(fuse_req_t request, fuse_ino_t node, uint64_t handle,
                              size_t max_bytes, off_t offset) {
  Handle& listing = handles_.at(handle);
  const uint64_t cursor = std::max(offset, kDotEntryCount) - kDotEntryCount;
  if (offset == 0 || listing.entries.empty() || cursor < listing.first_cursor ||
      cursor >= listing.entries.back().next_cursor) {
    listing.entries = co_await file_system_->read_directory(listing.inode, cursor);
    listing.first_cursor = cursor;
  }
  DirectoryBuffer buffer(request, max_bytes);
  if (offset < 1) buffer.add_entry(".", listing.inode.number, S_IFDIR, 1);
  if (offset < 2) buffer.add_entry("..", nodes_.at(node).attributes.parent_number, S_IFDIR, 2);
  for (const fs::DirectoryEntry& entry : listing.entries) {
    if (entry.next_cursor > cursor &&
        !buffer.add_entry(entry.name.c_str(), entry.inode.number, entry.inode.get_type(),
                          entry.next_cursor + kDotEntryCount)) {
      break;
    }
  }
  buffer.send_reply();
  co_return kDone;
}

Task<> Server::wait_for_freed_space() {
  absl::flat_hash_set<uint64_t> open_generations;
  for (const auto& entry : handles_) open_generations.insert(entry.second.inode.generation);
  std::vector<fs::InodeId> inodes;
  for (const auto& entry : nodes_) {
    if (!entry.second.is_held && !open_generations.contains(entry.first)) {
      inodes.push_back(entry.second.attributes.inode);
    }
  }
  auto wait = file_system_->wait_for_unpins(std::move(inodes), kForgetTimeout);
  const std::vector<fs::InodeId> held_inodes = co_await wait;
  for (const fs::InodeId inode : held_inodes) nodes_.at(inode.generation).is_held = true;
  co_await reclaims_.wait_for_running_reclaims();
  co_return kDone;
}

Task<> Server::get_usage(fuse_req_t request) {
  co_await wait_for_freed_space();
  const fs::Usage usage = co_await file_system_->get_usage();
  struct statvfs values = {};
  values.f_bsize = values.f_frsize = fs::kBlockBytes;
  values.f_blocks = usage.block_count;
  values.f_bfree = values.f_bavail = usage.free_block_count;
  values.f_files = usage.inode_count;
  values.f_ffree = values.f_favail = usage.free_inode_count;
  values.f_namemax = fs::kMaxNameBytes;
  fuse_reply_statfs(request, &values);
  co_return kDone;
}

Task<> Server::shut_down() {
  nodes_.erase(FUSE_ROOT_ID);
  for (const auto& entry : nodes_) {
    (void)co_await file_system_->unpin(entry.second.attributes.inode).capture();
  }
  co_return co_await file_system_->sync();
}

}  // namespace minitx::mount
