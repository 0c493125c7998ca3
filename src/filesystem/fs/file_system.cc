#include "minitx/fs/file_system.h"

#include <algorithm>
#include <future>
#include <utility>

#include "base/durations.h"
#include "fs/change_notices.h"
#include "fs/contents.h"
#include "fs/directory.h"
#include "fs/holds.h"
#include "fs/locks.h"
#include "fs/lookup.h"
#include "fs/names.h"
#include "fs/sweeper.h"
#include "fs/usage.h"

namespace minitx::fs {
namespace {

constexpr std::chrono::milliseconds kMinClientTimeout(10);
constexpr std::chrono::milliseconds kMaxClientTimeout = std::chrono::hours(1);
// Another thread's poll can finish a task just before the poll of its waiter starts.
constexpr Duration kPollTimeout = std::chrono::milliseconds(2);

Task<> open_volume(Volume& volume) {
  co_await load_superblock(volume);
  co_return co_await start_sweeper(volume);
}

template <typename T>
Task<T> fail_task(Error error) {
  co_return error;
}

// Like run_transaction and run_content_steps, and then waits for the mounts that have `inode` open.
template <typename Stage>
std::invoke_result_t<Stage, Transaction&> run_announced_transaction(Volume& volume, InodeId inode,
                                                                    Stage stage) {
  bool is_open_on_mount = false;
  const auto attempt = [&](Transaction& transaction) {
    return detect_mounts(transaction, stage(transaction), is_open_on_mount);
  };
  auto result = co_await run_transaction(volume, attempt);
  if (is_open_on_mount) co_await wait_for_mounts(volume, inode, ChangeKind::kOther);
  co_return result;
}
template <typename Stage>
Task<> run_announced_steps(Volume& volume, InodeId inode, Stage stage) {
  bool is_open_on_mount = false;
  const auto attempt = [&](Transaction& transaction) {
    return detect_mounts(transaction, stage(transaction), is_open_on_mount);
  };
  co_await run_content_steps(volume, inode, std::ref(attempt));
  if (is_open_on_mount) co_await wait_for_mounts(volume, inode, ChangeKind::kTruncation);
  co_return kDone;
}

Task<WriteResult> run_write(Volume& volume, InodeId inode, uint64_t offset, Bytes data,
                            WriteMode mode) {
  return run_announced_transaction(
      volume, inode, [=, data = std::move(data)](Transaction& transaction) {
        return write_contents(transaction, {inode}, offset, data, mode);
      });
}

Task<uint64_t> get_write_offset(Task<WriteResult> write) {
  const WriteResult result = co_await write;
  co_return result.offset;
}

Task<Attributes> run_creation(Volume& volume, InodeId directory, std::string name, uint32_t type,
                              const CreateOptions& options, std::string link_target = {}) {
  return run_transaction(volume, [=, name = std::move(name),
                                  link_target = std::move(link_target)](Transaction& transaction) {
    return create_inode(transaction, {directory, name}, type, options, link_target);
  });
}

}  // namespace

Result<std::unique_ptr<FileSystem>> FileSystem::open(Client& client, FileSystemOptions options) {
  if (options.split_entry_count == 0 || options.timeout <= Duration::zero()) {
    return make_errno(EINVAL, "split_entry_count={} and timeout_ns={} must be positive",
                      options.split_entry_count, options.timeout.count());
  }
  if (options.client_timeout < kMinClientTimeout || options.client_timeout > kMaxClientTimeout) {
    return make_errno(EINVAL, "client_timeout_ms={} is not between {} and {}",
                      options.client_timeout / std::chrono::milliseconds(1),
                      kMinClientTimeout.count(), kMaxClientTimeout.count());
  }
  options.timeout = clamp_timeout(options.timeout);
  std::unique_ptr<FileSystem> file_system(
      new FileSystem(std::make_unique<Volume>(client, std::move(options))));
  const Result<> loaded = file_system->wait(open_volume(*file_system->volume_));
  if (!loaded.ok()) return loaded.error();
  return file_system;
}

FileSystem::FileSystem(std::unique_ptr<Volume> volume) : volume_(std::move(volume)) {}

std::optional<Error> FileSystem::check_process() const {
  if (getpid() == volume_->process_id) return std::nullopt;
  return make_errno(EIO, "the file system belongs to process_id={}; open a new one after a fork",
                    volume_->process_id);
}

FileSystem::~FileSystem() {
  if (check_process()) {
    // The parent's thread may have been changing the volume at the fork.
    std::ignore = volume_.release();
    return;
  }
  (void)wait(shut_down_client(*volume_));
  run_and_wait([this](const std::function<void()>& notify) {
    volume_->state.registration_mutex.close();
    volume_->state.hold_mutex.close();
    volume_->state.lock_mutex.close();
    volume_->free_space.close();
    volume_->state.tasks.clear();
    volume_->durable_channel.close();
    volume_->channel.close();
    notify();
  });
}

void FileSystem::run_and_wait(const std::function<void(const std::function<void()>&)>& start) {
  Client& client = volume_->channel.get_client();
  // The waiter returns only after `start` has, because `start` refers to the waiter's stack.
  const auto is_finished = std::make_shared<std::promise<void>>();
  const auto has_started = std::make_shared<std::promise<void>>();
  const std::array futures = {is_finished->get_future(), has_started->get_future()};
  client.schedule_callback(Duration::zero(), [&start, is_finished, has_started] {
    start([is_finished] { is_finished->set_value(); });
    has_started->set_value();
  });
  for (const std::future<void>& future : futures) {
    while (!volume_->options.use_background_thread &&
           future.wait_for(Duration::zero()) != std::future_status::ready) {
      client.poll(kPollTimeout);
    }
    future.wait();
  }
}

InodeId FileSystem::get_root() const { return volume_->root; }

Task<Attributes> FileSystem::lookup(InodeId directory, std::string name) {
  return run_transaction(*volume_, [=, name = std::move(name)](Transaction& transaction) {
    return look_up_name(transaction, {directory, name});
  });
}

Task<Attributes> FileSystem::get_attributes(InodeId inode) {
  return run_transaction(
      *volume_, [=](Transaction& transaction) { return read_attributes(transaction, inode); });
}

Task<std::vector<DirectoryEntry>> FileSystem::read_directory(InodeId directory, uint64_t cursor) {
  return list_entries(*volume_, directory, cursor);
}

Task<std::string> FileSystem::read_link(InodeId inode) {
  return run_transaction(
      *volume_, [=](Transaction& transaction) { return read_link_target(transaction, inode); });
}

Task<Bytes> FileSystem::read(InodeId inode, uint64_t offset, size_t length) {
  return run_transaction(*volume_, [=](Transaction& transaction) {
    return read_contents(transaction, inode, offset, length);
  });
}

Task<Usage> FileSystem::get_usage() { return read_usage(*volume_); }

Task<Attributes> FileSystem::create(InodeId directory, std::string name, CreateOptions options) {
  const uint32_t type = options.type == 0 ? S_IFREG : options.type;
  if (type != S_IFREG && type != S_IFIFO && type != S_IFSOCK && type != S_IFCHR &&
      type != S_IFBLK) {
    return fail_task<Attributes>(make_errno(EINVAL, "create cannot make type={:#o}", type));
  }
  return run_creation(*volume_, directory, std::move(name), type, options);
}

Task<Attributes> FileSystem::make_directory(InodeId directory, std::string name,
                                            CreateOptions options) {
  return run_creation(*volume_, directory, std::move(name), S_IFDIR, options);
}

Task<Attributes> FileSystem::make_symlink(InodeId directory, std::string name, std::string target,
                                          CreateOptions options) {
  if (target.empty() || target.size() > kMaxLinkTargetBytes) {
    return fail_task<Attributes>(make_errno(target.empty() ? ENOENT : ENAMETOOLONG,
                                            "invalid link target: length={} limit={}",
                                            target.size(), kMaxLinkTargetBytes));
  }
  return run_creation(*volume_, directory, std::move(name), S_IFLNK, options, std::move(target));
}

Task<> FileSystem::reserve_entries(InodeId directory, uint64_t entry_count) {
  return reserve_blocks(*volume_, directory, entry_count);
}

Task<> FileSystem::link(InodeId inode, InodeId directory, std::string name) {
  return run_transaction(*volume_, [=, name = std::move(name)](Transaction& transaction) {
    return link_inode(transaction, inode, {directory, name});
  });
}

Task<> FileSystem::unlink(InodeId directory, std::string name) {
  return discard_result(
      run_name_removal(*volume_, directory, std::move(name), /*expects_directory=*/false));
}

Task<> FileSystem::remove_directory(InodeId directory, std::string name) {
  return discard_result(
      run_name_removal(*volume_, directory, std::move(name), /*expects_directory=*/true));
}

Task<> FileSystem::rename(InodeId old_directory, std::string old_name, InodeId new_directory,
                          std::string new_name, RenameMode mode) {
  return discard_result(run_rename(*volume_, old_directory, std::move(old_name), new_directory,
                                   std::move(new_name), mode));
}

Task<> FileSystem::set_attributes(InodeId inode, AttributeChanges changes) {
  const uint64_t rollback_count = volume_->channel.get_known_rollback_count();
  const auto stage = [&](Transaction& transaction) {
    if (changes.size) transaction.require_earlier_updates(rollback_count);
    return change_attributes(transaction, {inode}, changes);
  };
  co_return co_await run_announced_steps(*volume_, inode, stage);
}

Task<> FileSystem::truncate(InodeId inode, uint64_t size) {
  return set_attributes(inode, {.size = size});
}

Task<> FileSystem::write(InodeId inode, uint64_t offset, Bytes data) {
  return discard_result(run_write(*volume_, inode, offset, std::move(data), WriteMode::kOverwrite));
}

Task<uint64_t> FileSystem::append(InodeId inode, Bytes data) {
  return get_write_offset(run_write(*volume_, inode, 0, std::move(data), WriteMode::kAppend));
}

Task<> FileSystem::allocate_blocks(InodeId inode, uint64_t first_block, uint64_t block_count,
                                   BlockPlacement placement) {
  // Out-of-range arguments stay out of range, without an overflow.
  const uint64_t offset = std::min(first_block, kMaxBlockCount + 1) * kBlockBytes;
  const uint64_t length = std::min(block_count, kMaxBlockCount) * kBlockBytes;
  return run_announced_transaction(*volume_, inode, [=](Transaction& transaction) {
    return allocate_range(transaction, {inode}, offset, length, placement);
  });
}

Task<> FileSystem::allocate_bytes(InodeId inode, uint64_t offset, uint64_t length) {
  return run_announced_transaction(*volume_, inode, [=](Transaction& transaction) {
    return allocate_range(transaction, {inode}, offset, length, {});
  });
}

Task<> FileSystem::free_blocks(InodeId inode, uint64_t first_block, uint64_t block_count) {
  return run_announced_steps(*volume_, inode, [=](Transaction& transaction) {
    return punch_hole(transaction, inode, {first_block, block_count});
  });
}

Task<> FileSystem::pin(InodeId inode) {
  ++get_inode_use(*volume_, inode).pin_count;
  co_return kDone;
}

Task<> FileSystem::unpin(InodeId inode) { return end_pin(*volume_, inode); }

Task<std::vector<InodeId>> FileSystem::wait_for_unpins(std::vector<InodeId> inodes,
                                                       Duration timeout) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(1);
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    std::erase_if(inodes, [this](InodeId inode) {
      const auto use = volume_->state.inode_uses.find(inode.generation);
      return use == volume_->state.inode_uses.end() || use->second.pin_count == 0 ||
             !use->second.is_unlinked;
    });
    if (inodes.empty() || std::chrono::steady_clock::now() - start_time >= timeout)
      co_return inodes;
    co_await volume_->channel.sleep_for(kPollInterval);
  }
}

Task<> FileSystem::open_inode(InodeId inode) { return begin_open(*volume_, inode); }

Task<> FileSystem::close_inode(InodeId inode) {
  return inode.is_external() ? end_external_open(*volume_, inode) : end_open(*volume_, inode);
}

Task<> FileSystem::set_lock(InodeId inode, FileLock lock) {
  return change_lock(*volume_, inode, lock);
}

Task<> FileSystem::wait_for_lock(InodeId inode, FileLock lock, std::function<bool()> is_cancelled) {
  return poll_for_lock(*volume_, inode, lock, std::move(is_cancelled));
}

Task<std::optional<FileLock>> FileSystem::find_conflicting_lock(InodeId inode, FileLock lock) {
  return find_lock_conflict(*volume_, inode, lock);
}

Task<> FileSystem::reclaim_abandoned() { return sweep_and_expire(*volume_); }

Task<> FileSystem::reclaim(InodeId inode) { return reclaim_inode(*volume_, inode); }

Task<> FileSystem::wait_for_background_tasks() {
  return volume_->channel.wait_for_background_tasks();
}

Task<> FileSystem::sync() { return volume_->channel.sync(); }

}  // namespace minitx::fs
