// A POSIX-style file system in a minitx cluster. Any number of processes may use one at a time.
//
// Each update commits as one minitransaction, unless its comment names steps, and every answer,
// errors included, was true at one instant during the call. The library stores permissions and
// leaves their enforcement to the caller. docs/filesystem.md describes the layout and the limits.
//
// An operation returns a Task, which runs in one of three ways:
//   file_system.wait(task)       Blocks. Any thread, but not inside a callback of the client.
//   start_task(task, callback)   Inside a callback of the client, or on the thread that polls it.
//   co_await task                Inside another Task.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "minitx/client.h"
#include "minitx/fs/pool_types.h"
#include "minitx/fs/result.h"
#include "minitx/fs/task.h"
#include "minitx/fs/types.h"

namespace minitx::fs {

struct Volume;

class FileSystem {
 public:
  // Blocks. Fails with ENODEV if the cluster has no file system. `client` must outlive the result.
  static Result<std::unique_ptr<FileSystem>> open(Client& client, FileSystemOptions options = {});
  // Blocks, and releases the remaining pins, open inodes and locks. Precondition: no operation is
  // in flight.
  ~FileSystem();

  InodeId get_root() const;

  Task<Attributes> lookup(InodeId directory, std::string name);
  Task<Attributes> get_attributes(InodeId inode);
  // Returns the next entries, without "." and "..", or none at the end. The first cursor is 0. A
  // listing has each entry that exists throughout it exactly once.
  Task<std::vector<DirectoryEntry>> read_directory(InodeId directory, uint64_t cursor = 0);
  Task<std::string> read_link(InodeId inode);
  // Returns fewer than `length` bytes only at the end of the file.
  Task<Bytes> read(InodeId inode, uint64_t offset, size_t length);
  // Exact up to 1 GiB of address space, and extrapolated from a sample of that size beyond it.
  // The sample omits the nodes that do not answer within 2 seconds.
  Task<Usage> get_usage();

  Task<Attributes> create(InodeId directory, std::string name, CreateOptions options = {});
  Task<Attributes> make_directory(InodeId directory, std::string name,
                                  CreateOptions options = {.permissions = 0755});
  Task<Attributes> make_symlink(InodeId directory, std::string name, std::string target,
                                CreateOptions options = {.permissions = 0777});
  // Grows the index of a directory to its size at `entry_count` entries, one block in each
  // minitransaction. Below that count it never splits, and the sparser it is, the fewer insertions
  // take a second exchange, so reserve several times the expected count for a busy directory.
  Task<> reserve_entries(InodeId directory, uint64_t entry_count);
  Task<> link(InodeId inode, InodeId directory, std::string name);
  Task<> unlink(InodeId directory, std::string name);
  Task<> remove_directory(InodeId directory, std::string name);
  Task<> rename(InodeId old_directory, std::string old_name, InodeId new_directory,
                std::string new_name, RenameMode mode = RenameMode::kReplace);
  // Each change of a file's data or size gives ETXTBSY while a mount executes or caches it.
  // A change of size frees up to 32 MiB of blocks in each minitransaction, from the end of the
  // file.
  Task<> set_attributes(InodeId inode, AttributeChanges changes);
  Task<> truncate(InodeId inode, uint64_t size);
  Task<> write(InodeId inode, uint64_t offset, Bytes data);
  // Writes at the end of the file, atomically among all processes. Returns the offset of `data`.
  Task<uint64_t> append(InodeId inode, Bytes data);
  // These two back the holes in the range with zeroed blocks, and extend the file to its end.
  Task<> allocate_blocks(InodeId inode, uint64_t first_block, uint64_t block_count,
                         BlockPlacement placement = {});
  Task<> allocate_bytes(InodeId inode, uint64_t offset, uint64_t length);
  // Turns the range into a hole, up to 32 MiB in each minitransaction. The size does not change.
  Task<> free_blocks(InodeId inode, uint64_t first_block, uint64_t block_count);

  // Extended attributes, in the namespaces "user." and "trusted.", with the errors of Linux. An
  // absent attribute gives ENODATA. The list is sorted.
  Task<Bytes> get_xattr(InodeId inode, std::string name);
  Task<std::vector<std::string>> list_xattrs(InodeId inode);
  Task<> set_xattr(InodeId inode, std::string name, Bytes value,
                   XattrMode mode = XattrMode::kCreateOrReplace);
  Task<> remove_xattr(InodeId inode, std::string name);

  // External pools; see docs/external-pools.md. A pool describes `size` bytes of storage that the
  // application reads and writes itself. Its name follows the rules for file names.
  Task<Pool> create_pool(std::string name, uint64_t size, uint64_t block_bytes);
  Task<Pool> find_pool(std::string name);
  Task<std::vector<Pool>> list_pools();
  // Reads 16 bytes of each stored summary, so it is exact if nothing changes meanwhile.
  Task<PoolUsage> get_pool_usage(PoolId pool);
  // Fails with EBUSY if a block is in use. If one is allocated during the call, or the caller dies,
  // the pool can stay closing or closed, until a later call removes it.
  Task<> remove_pool(std::string name);
  // After a restore or salvage, map_extents and allocate_extent fail with ENOTRECOVERABLE until any
  // client calls this. Precondition: the disks of all pools have the bytes of each remaining file.
  Task<> confirm_pool_disks();

  // These six need an external file, on which read, write, append, allocate_blocks, allocate_bytes
  // and free_blocks fail with EREMOTE. See CreateOptions::pool.
  //
  // Returns adjacent blocks of the file's pool once their allocation is durable, whatever the
  // option `ack` is. They cover `length` bytes, or fewer if it finds no such run. They stay
  // allocated until they are published or cancelled, even if the file is removed or this client
  // ends.
  Task<ExtentAllocation> allocate_extent(InodeId inode, uint64_t length);
  // Makes written and synced allocations part of a file in their pool, atomically and durably.
  // Frees the blocks that they replace and their unwritten blocks, and extends the file.
  // `extents` are ascending and disjoint, and each starts at a multiple of the block size. One may
  // end inside a block only if the file has no later data in that block. Fails with EAGAIN if the
  // file does not have `expected_data_version`. After any failure, repeat it or cancel the
  // allocations. A repetition after EINPROGRESS also succeeds if the earlier call has committed.
  // If this client has expired since the allocation, it cannot tell that from a
  // free_abandoned_extents, and fails with ESTALE.
  Task<> publish_extents(InodeId inode, std::vector<WrittenExtent> extents,
                         std::optional<uint64_t> expected_data_version = std::nullopt);
  // Does publish_extents and rename in one minitransaction, so no reader finds the new name without
  // the extents. Fails with EAGAIN if `old_name` names another inode.
  Task<> publish_and_rename(InodeId inode, std::vector<WrittenExtent> extents,
                            InodeId old_directory, std::string old_name, InodeId new_directory,
                            std::string new_name, RenameMode mode = RenameMode::kReplace);
  // Frees an allocation, unless a publication with an unknown outcome has committed. After a
  // failure, that is repeated in the background. Precondition: no write to it can still complete.
  Task<> cancel_extent(ExtentAllocation allocation);
  // Bytes read from the extents are the file's only if it has the same data_version afterwards.
  Task<ExtentMap> map_extents(InodeId inode, uint64_t offset = 0, uint64_t length = UINT64_MAX);
  // Turns whole blocks into a hole, up to 256 extents in each minitransaction. The size does not
  // change.
  Task<> free_extents(InodeId inode, uint64_t offset, uint64_t length);

  // Reads the state records of all nodes. The result is not a snapshot.
  Task<std::vector<UnpublishedExtent>> list_unpublished_extents(PoolId pool);
  // Frees the allocations of a client that has ended or expired, and returns their bytes. Waits for
  // its heartbeat or timeout, and fails with EBUSY if it is running. Precondition: no write of that
  // client can still reach the pool.
  Task<uint64_t> free_abandoned_extents(PoolId pool, uint64_t client_id);

  // While an inode is pinned, removing its last name through this object leaves it usable, with a
  // link count of 0. The last unpin frees it. Pins nest, and other processes do not see them.
  Task<> pin(InodeId inode);
  Task<> unpin(InodeId inode);
  // Waits for the last unpin of each of `inodes` that has no name left. Returns those that are
  // still pinned after `timeout`.
  Task<std::vector<InodeId>> wait_for_unpins(std::vector<InodeId> inodes, Duration timeout);

  // An open inode stays usable when any process removes its last name, and is freed after the last
  // close. Opens nest; the first open and the last close each take one exchange. Fails with ENFILE
  // if the inode's node has too many open files and locks.
  Task<> open_inode(InodeId inode);
  // Ends the open even if it fails; the release is then repeated in the background. For an external
  // file, each close takes an exchange, and fails with ESTALE if the file was freed while it was
  // open, which an expiry allows. Bytes read from its extents are valid only if this succeeds.
  Task<> close_inode(InodeId inode);

  // Sets the mode of a range for one owner, by the rules of POSIX, and returns once that is
  // durable. Fails with EAGAIN on a conflict, or with ENOLCK. Calls on one inode take effect in
  // call order. Unlocking takes no exchange if the owner has no lock, and an unlock that leaves the
  // owner no lock takes effect even if it fails. After EINPROGRESS, each byte has the weaker of its
  // old and new modes.
  //
  // If this client expires while it has locks, its operations fail with EIO until it has unlocked
  // them all.
  Task<> set_lock(InodeId inode, FileLock lock);
  // Repeats set_lock while it conflicts, and fails with EINTR once `is_cancelled` returns true.
  // While it waits, the owner has no lock of kind kWholeFile. Does not detect deadlocks.
  Task<> wait_for_lock(InodeId inode, FileLock lock, std::function<bool()> is_cancelled = {});
  // The result has no owner, and has a process_id only if it was set through this object.
  Task<std::optional<FileLock>> find_conflicting_lock(InodeId inode, FileLock lock);

  // Any running client does the work of these two in the background.
  // Releases what dead processes have left. Waits for each client's heartbeat or timeout.
  Task<> reclaim_abandoned();
  // Frees an inode without a name that 0.2.1 or earlier left. Fails with EBUSY on any other.
  Task<> reclaim(InodeId inode);

  // Waits until every acknowledged update is durable. Fails with EIO if a rollback has happened
  // under early acknowledgments since the last call. Until a sync or FileSystemOptions::on_rollback
  // has reported a rollback, each rename, removal and truncation that starts or is in flight fails
  // with EIO, because it could discard the old version of what the rollback has undone.
  Task<> sync();
  // Waits for the directory splits and cache refreshes that earlier operations started. Nothing
  // needs them to finish, but the next client of a bulk load is faster if they have.
  Task<> wait_for_background_tasks();

  // In the child of a fork, this fails with EIO, and the destructor releases nothing.
  template <typename T>
  Result<T> wait(Task<T> task) {
    if (std::optional<Error> error = check_process()) return *std::move(error);
    std::optional<Result<T>> outcome;
    run_and_wait([&](const std::function<void()>& notify) {
      start_task(std::move(task), [&outcome, notify](Result<T> result) {
        outcome = std::move(result);
        notify();
      });
    });
    return *std::move(outcome);
  }

  // For the library's own use.
  Volume& get_volume() { return *volume_; }

 private:
  explicit FileSystem(std::unique_ptr<Volume> volume);

  // Returns an error in the child of a fork.
  std::optional<Error> check_process() const;
  // Calls `start(notify)` under the rules of client callbacks, and blocks until `notify` is called.
  void run_and_wait(const std::function<void(const std::function<void()>&)>& start);

  std::unique_ptr<Volume> volume_;
};

}  // namespace minitx::fs
