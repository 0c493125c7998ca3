#include "fs/mount_interface.h"

#include <utility>

#include "fs/change_notices.h"
#include "fs/contents.h"
#include "fs/directory.h"
#include "fs/holds.h"
#include "fs/lock_waits.h"
#include "fs/locks.h"
#include "fs/lookup.h"
#include "fs/names.h"
#include "fs/xattrs.h"

namespace minitx::fs {
namespace {

// Runs the task of `start(attributes)`, and returns the attributes that it has stored.
template <typename Start>
Task<Attributes> collect_attributes(Start start) {
  Attributes attributes;
  co_await start(&attributes);
  co_return attributes;
}

// Like run_transaction, for a `stage(transaction, attributes)`.
template <typename Stage>
Task<Attributes> run_with_attributes(Volume& volume, Stage stage) {
  return collect_attributes([&volume, stage = std::move(stage)](Attributes* attributes) {
    return run_transaction(volume, [&stage, attributes](Transaction& transaction) {
      return stage(transaction, attributes);
    });
  });
}

Task<ReadResult> read_contents_and_attributes(Transaction& transaction, InodeId id, uint64_t offset,
                                              size_t length) {
  ReadResult result;
  result.data = co_await read_contents(transaction, id, offset, length, &result.attributes);
  co_return result;
}

// Like change_attributes. The next step then expects the data version that this one has left, and
// any size.
Task<bool> change_attributes_in_steps(Transaction& transaction, InodeId id,
                                      const AttributeChanges& changes, UpdateOptions& options,
                                      Attributes* attributes) {
  const InodeUpdate update = {id, &options, attributes};
  const bool is_complete = co_await change_attributes(transaction, update, changes);
  if (is_complete) co_return true;
  if (options.expected_data_version)
    *options.expected_data_version += transaction.get_version_delta();
  options.expected_size.reset();
  co_return false;
}

Task<InodeId> read_entry(Transaction& transaction, Name name) {
  const Probe probe = co_await find_entry(transaction, name.directory, name.name);
  co_await transaction.commit();
  co_return *probe.target;
}

}  // namespace

MountInterface::MountInterface(FileSystem& file_system) : volume_(&file_system.get_volume()) {
  volume_->state.is_mount = true;
}

Task<InodeId> MountInterface::resolve_name(InodeId directory, std::string name) const {
  return run_transaction(*volume_, [=, name = std::move(name)](Transaction& transaction) {
    return read_entry(transaction, {directory, name});
  });
}

Task<Attributes> MountInterface::get_parent_attributes(InodeId directory) const {
  return run_transaction(
      *volume_, [=](Transaction& transaction) { return look_up_parent(transaction, directory); });
}

Task<std::optional<uint64_t>> MountInterface::find_last_parent_number(
    const Attributes& directory) const {
  return read_last_parent_number(*volume_, directory);
}

Task<Attributes> MountInterface::get_unfenced_attributes(InodeId inode) const {
  return run_transaction(*volume_, [=](Transaction& transaction) {
    transaction.omit_fence();
    return read_attributes(transaction, inode);
  });
}

Task<Attributes> MountInterface::open_inode(InodeId inode, OpenOptions options) const {
  return begin_checked_open(*volume_, inode, std::move(options));
}

Task<Attributes> MountInterface::create_and_open(InodeId directory, std::string name,
                                                 CreateOptions options, OpenAccess access) const {
  options.opens_inode = true;
  return run_transaction(*volume_, [=, name = std::move(name)](Transaction& transaction) {
    return create_inode(transaction, {directory, name}, S_IFREG, options, {}, access);
  });
}

Task<> MountInterface::close_inode(InodeId inode, OpenAccess access) const {
  return end_open(*volume_, inode, access);
}

Task<ReadResult> MountInterface::read(InodeId inode, uint64_t offset, size_t length) const {
  return run_transaction(*volume_, [=](Transaction& transaction) {
    return read_contents_and_attributes(transaction, inode, offset, length);
  });
}

Task<WriteResult> MountInterface::write(InodeId inode, uint64_t offset, Bytes data, WriteMode mode,
                                        UpdateOptions options) const {
  return run_transaction(*volume_, [=, data = std::move(data),
                                    options = std::move(options)](Transaction& transaction) {
    return write_contents(transaction, {inode, &options}, offset, data, mode);
  });
}

Task<Attributes> MountInterface::set_attributes(InodeId inode, AttributeChanges changes,
                                                UpdateOptions options) const {
  return collect_attributes(
      [=, volume = volume_, options = std::move(options)](Attributes* result) mutable {
        return run_content_steps(*volume, inode, [&, result](Transaction& transaction) {
          return change_attributes_in_steps(transaction, inode, changes, options, result);
        });
      });
}

Task<Attributes> MountInterface::allocate_bytes(InodeId inode, uint64_t offset, uint64_t length,
                                                UpdateOptions options) const {
  return run_with_attributes(
      *volume_, [=, options = std::move(options)](Transaction& transaction, Attributes* result) {
        return allocate_range(transaction, {inode, &options, result}, offset, length, {});
      });
}

Task<Bytes> MountInterface::get_xattr(InodeId inode, std::string name,
                                      UpdateOptions options) const {
  return run_xattr_read(*volume_, inode, std::move(name), std::move(options));
}

Task<> MountInterface::update_xattr(InodeId inode, std::string name, std::optional<Bytes> value,
                                    XattrMode mode, UpdateOptions options) const {
  return run_xattr_update(*volume_, inode, std::move(name), std::move(value), mode,
                          std::move(options));
}

Task<Attributes> MountInterface::link(InodeId inode, InodeId directory, std::string name) const {
  return run_with_attributes(
      *volume_, [=, name = std::move(name)](Transaction& transaction, Attributes* result) {
        return link_inode(transaction, inode, {directory, name}, result);
      });
}

RemovalTask MountInterface::remove_name(InodeId directory, std::string name, bool expects_directory,
                                        RemovalCheck check) const {
  return run_name_removal(*volume_, directory, std::move(name), expects_directory,
                          std::move(check));
}

RemovalTask MountInterface::rename(InodeId old_directory, std::string old_name,
                                   InodeId new_directory, std::string new_name, RenameMode mode,
                                   RemovalCheck old_check, RemovalCheck new_check) const {
  return run_rename(*volume_, old_directory, std::move(old_name), new_directory,
                    std::move(new_name), mode, std::move(old_check), std::move(new_check));
}

Task<Attributes> MountInterface::acquire_lock(InodeId inode, FileLock lock) const {
  return collect_attributes([=, volume = volume_](Attributes* result) {
    return change_lock(*volume, inode, lock, result);
  });
}

Task<Attributes> MountInterface::wait_for_lock(InodeId inode, FileLock lock,
                                               std::function<bool()> is_cancelled) const {
  return collect_attributes(
      [=, volume = volume_, is_cancelled = std::move(is_cancelled)](Attributes* result) {
        return poll_for_lock(*volume, inode, lock, is_cancelled, result);
      });
}

const std::vector<FileLock>& MountInterface::get_granted_ranges(const OwnerKey& owner) const {
  static const std::vector<FileLock> kNoRanges;
  const auto found = volume_->state.locks.find(owner);
  return found != volume_->state.locks.end() ? found->second.ranges : kNoRanges;
}

Task<bool> MountInterface::store_lock_wait(std::vector<OwnerKey> held_owners, InodeId inode,
                                           FileLock lock, ProbedTokens& probed_tokens) const {
  return fs::store_lock_wait(*volume_, std::move(held_owners), inode, lock, probed_tokens);
}

void MountInterface::accept_change_notices() const { volume_->state.accepts_change_notices = true; }

std::vector<InodeId> MountInterface::list_held_inodes() const {
  std::vector<InodeId> inodes;
  for (const auto& [generation, use] : volume_->state.inode_uses) {
    if (!use.holds.empty()) inodes.push_back(use.inode);
  }
  return inodes;
}

bool MountInterface::has_hold(InodeId inode) const {
  const auto use = volume_->state.inode_uses.find(inode.generation);
  return use != volume_->state.inode_uses.end() && !use->second.holds.empty();
}

Task<ChangeNotice> MountInterface::read_change_notice(InodeId inode) const {
  return fs::read_change_notice(*volume_, inode);
}

Task<> MountInterface::acknowledge_change_notice(ChangeNotice notice,
                                                 std::optional<uint32_t> exact_update_count) const {
  return fs::acknowledge_change_notice(*volume_, notice, exact_update_count);
}

Task<> MountInterface::announce_change(InodeId inode, ChangeKind kind,
                                       std::function<bool()> is_cancelled) const {
  return fs::announce_change(*volume_, inode, kind, std::move(is_cancelled));
}

void MountInterface::limit_outcome_waits(Duration timeout) const {
  volume_->channel.limit_outcome_waits(timeout);
  volume_->durable_channel.limit_outcome_waits(timeout);
}

Task<> MountInterface::sleep_for(Duration delay) const { return volume_->channel.sleep_for(delay); }

uint64_t MountInterface::draw_random_number() const { return volume_->random(); }

}  // namespace minitx::fs
