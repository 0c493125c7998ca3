// The files of one data directory. See env/scheduler.h for the threading model.
//
// A power loss keeps any subset of the unsynced sectors, and of the unsynced directory changes.
// A full disk or a lack of descriptors fails an operation with kResourceExhausted.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// File I/O is direct: offsets, lengths and buffer addresses are multiples of this size.
inline constexpr size_t kDiskBlockBytes = 4096;

using DiskCallback = absl::AnyInvocable<void(Status)>;

// Operations in flight complete in any order. Their buffers must stay valid until their callbacks
// run or the file is destroyed. The destructor, which may run inside a callback, waits for them
// and suppresses their callbacks.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t get_size() const = 0;
  // Returns false only if no process has truncated the file below get_size() before this call. Does
  // not wait for the disk.
  virtual bool is_truncated_externally() const = 0;
  // Returns whether the file has no name any more, so that no restart will find its data.
  virtual bool is_removed() const = 0;
  // Bytes past the end of the file read as zero.
  virtual Status read_blocking(uint64_t offset, std::span<char> buffer) = 0;
  virtual void read(uint64_t offset, std::span<char> buffer, DiskCallback callback) = 0;
  virtual void write(uint64_t offset, ByteView data, DiskCallback callback) = 0;
  // Like write, but `data`, and nothing else, is durable when the callback runs.
  virtual void write_and_sync(uint64_t offset, ByteView data, DiskCallback callback) = 0;
  // When the callback runs, `data` outlasts the process, and its sync has been started in a way
  // that needs no further step of the process. Only for OpenMode::kExistingBuffered.
  virtual void write_and_submit_sync(uint64_t offset, ByteView data, DiskCallback callback) = 0;
  // Makes every completed write durable.
  virtual void sync(DiskCallback callback) = 0;
  // Frees the blocks after the first `size` bytes. A power loss may undo that. Precondition:
  // size <= get_size(), and no write is in flight.
  virtual void truncate(uint64_t size, DiskCallback callback) = 0;
  // Runs `computation`, which prepares or consumes a large transfer, on another thread, and passes
  // its result to `callback`. It counts as an operation in flight.
  virtual void run_computation(absl::AnyInvocable<Status()> computation, DiskCallback callback) = 0;
};

// kReadOnly applies to a whole directory, whose files then cannot be written.
// kExistingBuffered is kExisting through the page cache, without the rule of kDiskBlockBytes.
enum class OpenMode : uint8_t { kExisting, kCreateIfMissing, kReadOnly, kExistingBuffered };

class Disk {
 public:
  virtual ~Disk() = default;

  // For error messages.
  virtual const std::string& get_directory() const = 0;
  // Fails with kNotFound if `name` is missing under OpenMode::kExisting.
  virtual StatusOr<std::unique_ptr<File>> open_file(const std::string& name, OpenMode mode) = 0;
  // Creates `name` if it is missing. Unlike open_file, it does not block the caller while the file
  // system's journal is busy. The callback runs unless the Disk is destroyed first.
  virtual void create_file(const std::string& name, DiskCallback callback) = 0;
  // Like create_file, but `name` becomes a hard link to the file at `path`, in place of any other.
  // The process's user must own that file and its directory. The new link count is durable.
  virtual void link_file(const std::string& path, const std::string& name,
                         DiskCallback callback) = 0;
  // Opens the mirror of the shared file whose path starts with `path_prefix` and ends with
  // `suffix`. Fails with kNotFound if there is none that belongs to the owner of this directory.
  virtual StatusOr<std::unique_ptr<File>> open_mirror(const std::string& path_prefix,
                                                      const std::string& suffix) = 0;
  // Returns the file names in ascending order.
  virtual StatusOr<std::vector<std::string>> list_files() = 0;
  // Unlike list_files, these two never wait for a concurrent create_file.
  virtual bool has_file(const std::string& name) = 0;
  // Returns whether a name may have been added or removed since the last call.
  virtual bool poll_directory_change() = 0;
  // Atomically replaces `new_name`. Open files stay usable.
  virtual Status rename_file(const std::string& old_name, const std::string& new_name) = 0;
  // Like rename_file, but as little blocking as create_file.
  virtual void rename_in_background(const std::string& old_name, const std::string& new_name,
                                    DiskCallback callback) = 0;
  virtual Status remove_file(const std::string& name) = 0;
  // Makes every earlier creation, rename and removal durable. The callback runs unless the Disk is
  // destroyed first.
  virtual void sync_directory(DiskCallback callback) = 0;
};

// Creates files outside the data directories, for Disk::link_file. No method waits for a disk.
//
// A copy over a data directory overwrites the files that it links. A shared file can therefore have
// a mirror: a second file that nothing links, and that File::write_and_sync writes too. The
// truncation of either file counts for File::is_truncated_externally.
class SharedFileFactory {
 public:
  using Callback = absl::AnyInvocable<void(StatusOr<std::unique_ptr<File>>)>;

  virtual ~SharedFileFactory() = default;
  // Creates `path_prefix` + `suffix`, and ends every other file whose path starts with
  // `path_prefix`. The file's destructor ends it too. An ended file and its mirror are removed once
  // no data directory links it. The factory must outlive the file. The callback runs unless the
  // factory is destroyed first.
  virtual void create_file(const std::string& path_prefix, const std::string& suffix,
                           Callback callback) = 0;
};

}  // namespace minitx
