#include "runtime/linux_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <mutex>
#include <set>
#include <utility>

#include "base/errors.h"
#include "config/files.h"
#include "runtime/descriptor_reserve.h"
#include "runtime/sync_submitter.h"
#include "runtime/worker_pool.h"
#include "runtime/write_ring.h"

namespace minitx {
namespace {

constexpr size_t kMaxDiskThreadCount = 64;
// For the files that a replica opens after its start, with two followers that are catching up.
constexpr size_t kReservedDescriptorCount = 16;
// The lock of a killed process lasts until its writes have ended.
constexpr Duration kMaxTimestampGranularity = 20ms;
constexpr Duration kLockTimeout = 2s;
constexpr Duration kLockRetryDelay = 2ms;
// Follows the path of a shared file in that of its mirror.
constexpr char kMirrorSuffix[] = ".mirror";
// The interval between the checks of the link counts of ended shared files.
constexpr Duration kLinkCheckInterval = 1s;

// The last close of a removed file frees its blocks, which waits for the disk.
void close_on_worker(WorkerPool& pool, DescriptorReserve& reserve, FileDescriptor descriptor) {
  pool.submit_task([&reserve, descriptor = std::move(descriptor)]() mutable {
    reserve.close_file(std::move(descriptor));
  });
}

Status make_open_error(std::string_view action, const std::string& path) {
  const bool lacks_descriptor = errno == EMFILE || errno == ENFILE;
  const Status status = make_system_error(action, path);
  return {lacks_descriptor ? StatusCode::kResourceExhausted : status.code(), status.message()};
}

// Callers take kIoError of a read for damaged data, which only these values of errno indicate.
Status classify_read_error(int error, const Status& status) {
  const bool is_damage =
      error == EIO || error == EBADMSG || error == EUCLEAN || error == ENODATA || error == EILSEQ;
  if (is_damage || status.code() != StatusCode::kIoError) return status;
  return {StatusCode::kFailedPrecondition, status.message()};
}

// For a path that another process has named, which must not gain the privileges of this one.
StatusOr<FileDescriptor> open_own_file(int directory, const std::string& path, int flags) {
  FileDescriptor descriptor(open_path(path, flags, 0, directory));
  struct stat attributes {};
  if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) != 0) {
    return make_system_error("open", path);
  }
  if (attributes.st_uid != geteuid()) {
    return make_error(StatusCode::kPermissionDenied,
                      "another user owns the {}: path={} owner_uid={} process_uid={}",
                      S_ISDIR(attributes.st_mode) ? "directory" : "file", path, attributes.st_uid,
                      geteuid());
  }
  return descriptor;
}

class LinuxFile : public File {
 public:
  LinuxFile(EventLoop& loop, WorkerPool& pool, DescriptorReserve& reserve, WriteRing* ring,
            SyncSubmitter* submitter, std::string path, FileDescriptor descriptor, uint64_t size)
      : pool_(pool),
        reserve_(reserve),
        ring_(ring),
        submitter_(submitter),
        path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        size_(size),
        operations_(std::in_place, loop, pool) {}

  ~LinuxFile() override {
    if (ring_ != nullptr) ring_->abandon_writes(descriptor_.get());
    operations_.reset();
    close_on_worker(pool_, reserve_, std::move(descriptor_));
  }

  uint64_t get_size() const override { return size_; }

  bool is_truncated_externally() const override {
    return lseek(descriptor_.get(), 0, SEEK_END) < static_cast<off_t>(size_);
  }

  bool is_removed() const override {
    struct statx attributes {};
    return statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK,
                 &attributes) == 0 &&
           attributes.stx_nlink == 0;
  }

  Status read_blocking(uint64_t offset, std::span<char> buffer) override {
    check_alignment(offset, {buffer.data(), buffer.size()});
    while (!buffer.empty()) {
      const ssize_t size = pread(descriptor_.get(), buffer.data(), buffer.size(), offset);
      if (size < 0 && errno == EINTR) continue;
      if (size < 0) {
        const int error = errno;
        return classify_read_error(error, make_transfer_error("read", offset, buffer.size()));
      }
      offset += size;
      buffer = buffer.subspan(size);
      if (size == 0 || size % kDiskBlockBytes != 0) break;  // The end of the file.
    }
    std::fill(buffer.begin(), buffer.end(), '\0');
    return {};
  }

  void read(uint64_t offset, std::span<char> buffer, DiskCallback callback) override {
    operations_->start_operation([=, this] { return read_blocking(offset, buffer); },
                                 std::move(callback));
  }

  void write(uint64_t offset, ByteView data, DiskCallback callback) override {
    start_write(offset, data, 0, std::move(callback));
  }

  void write_and_sync(uint64_t offset, ByteView data, DiskCallback callback) override {
    // The kernel would hand a write that extends the file to a thread anyway.
    if (ring_ == nullptr || !ring_->has_capacity() || offset + data.size() > size_) {
      return start_write(offset, data, RWF_DSYNC, std::move(callback));
    }
    check_alignment(offset, data);
    ring_->write_and_sync(descriptor_.get(), offset, data,
                          [=, this, callback = std::move(callback)](int result) mutable {
                            finish_ring_write(offset, data, result, std::move(callback));
                          });
  }

  void write_and_submit_sync(uint64_t offset, ByteView data, DiskCallback callback) override {
    MINITX_CHECK(submitter_ != nullptr, "the file is not buffered: path={}", path_);
    size_ = std::max(size_, offset + data.size());
    // Even a write to the page cache can wait for the file system's journal.
    operations_->start_operation(
        [=, this]() -> Status {
          MINITX_RETURN_IF_ERROR(write_blocking(offset, data, 0));
          return submitter_->submit_sync(descriptor_.get(), path_);
        },
        std::move(callback), TaskPriority::kHigh);
  }

  void sync(DiskCallback callback) override {
    operations_->start_operation(
        [this] {
          return fdatasync(descriptor_.get()) == 0 ? Status() : make_system_error("sync", path_);
        },
        std::move(callback));
  }

  void truncate(uint64_t size, DiskCallback callback) override {
    size_ = size;
    operations_->start_operation(
        [this, size] {
          return ftruncate(descriptor_.get(), size) == 0 ? Status()
                                                         : make_system_error("truncate", path_);
        },
        std::move(callback));
  }

  void run_computation(absl::AnyInvocable<Status()> computation, DiskCallback callback) override {
    operations_->start_operation(std::move(computation), std::move(callback));
  }

 private:
  void check_alignment(uint64_t offset, ByteView data) const {
    const auto address = reinterpret_cast<uintptr_t>(data.data());
    MINITX_CHECK((offset | data.size() | address) % kDiskBlockBytes == 0,
                 "unaligned I/O: path={} offset={} length={} address={:#x}", path_, offset,
                 data.size(), address);
  }

  Status make_transfer_error(std::string_view action, uint64_t offset, size_t length) const {
    return make_system_error(action,
                             fmt::format("{} at offset={} length={}", path_, offset, length));
  }

  void start_write(uint64_t offset, ByteView data, int flags, DiskCallback callback) {
    check_alignment(offset, data);
    operations_->start_operation([=, this] { return write_blocking(offset, data, flags); },
                                 [this, end_offset = offset + data.size(),
                                  callback = std::move(callback)](Status status) mutable {
                                   if (status.ok()) size_ = std::max(size_, end_offset);
                                   callback(std::move(status));
                                 });
  }

  void finish_ring_write(uint64_t offset, ByteView data, int result, DiskCallback callback) {
    if (result == std::ssize(data)) return callback({});
    // A short, interrupted or postponed write has not failed, so repeating it hides no error. The
    // kernel cancels a write if it cannot start the ring's first worker thread.
    if (result >= 0 || result == -EINTR || result == -EAGAIN || result == -ECANCELED) {
      return start_write(offset, data, RWF_DSYNC, std::move(callback));
    }
    errno = -result;
    callback(make_transfer_error("write", offset, data.size()));
  }

  Status write_blocking(uint64_t offset, ByteView data, int flags) {
    while (!data.empty()) {
      const iovec vector{const_cast<char*>(data.data()), data.size()};
      const ssize_t size = pwritev2(descriptor_.get(), &vector, 1, offset, flags);
      if (size < 0 && errno == EINTR) continue;
      if (size < 0) return make_transfer_error("write", offset, data.size());
      offset += size;
      data.remove_prefix(size);
    }
    return {};
  }

  WorkerPool& pool_;
  DescriptorReserve& reserve_;
  WriteRing* ring_;           // May be null.
  SyncSubmitter* submitter_;  // Null unless the file is buffered.
  const std::string path_;
  FileDescriptor descriptor_;
  uint64_t size_;
  std::optional<OperationGroup> operations_;
};

struct DirectoryCloser {
  void operator()(DIR* stream) const { closedir(stream); }
};
using DirectoryStream = std::unique_ptr<DIR, DirectoryCloser>;

// Returns the paths that start with `path_prefix`. Unlike readdir, it leaves the descriptor of
// their `directory` to the caller.
StatusOr<std::vector<std::string>> list_paths(const FileDescriptor& directory,
                                              const std::filesystem::path& path_prefix) {
  const std::string name_prefix = path_prefix.filename();
  std::vector<std::string> paths;
  alignas(dirent64) std::array<char, 4 * kDiskBlockBytes> buffer;
  while (const ssize_t size = getdents64(directory.get(), buffer.data(), buffer.size())) {
    if (size < 0) return make_system_error("list", path_prefix.parent_path().native());
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      offset += entry->d_reclen;
      if (std::string_view(entry->d_name).starts_with(name_prefix)) {
        paths.push_back(path_prefix.parent_path() / entry->d_name);
      }
    }
  }
  return paths;
}

class LinuxDisk final : public Disk, private EventLoop::CompletionQueue {
 public:
  LinuxDisk(EventLoop& loop, std::string directory, DirectoryStream stream, OpenMode mode,
            DirectoryOwner owner, std::function<bool()> may_recreate)
      : loop_(loop),
        may_recreate_(std::move(may_recreate)),
        owner_(owner),
        directory_(std::move(directory)),
        stream_(std::move(stream)),
        access_flag_(mode == OpenMode::kReadOnly ? O_RDONLY : O_RDWR) {
    if (auto ring = WriteRing::create(loop_, descriptor_); ring.ok()) {
      ring_ = *std::move(ring);
    } else {
      spdlog::warn("log writes use worker threads, which are slower: {}", ring.status().message());
    }
    loop_.add_completion_queue(*this);
  }

  // The ring would keep the lock until the kernel has freed it in the background.
  ~LinuxDisk() override {
    loop_.remove_completion_queue(*this);
    flock(descriptor_, LOCK_UN);
  }

  const std::string& get_directory() const override { return directory_; }

  StatusOr<std::unique_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
    std::string path = get_path(name);
    const int create_flag = mode == OpenMode::kCreateIfMissing ? O_CREAT : 0;
    const bool is_buffered = mode == OpenMode::kExistingBuffered;
    FileDescriptor descriptor =
        reserve_.open_at(descriptor_, name.c_str(),
                         access_flag_ | (is_buffered ? 0 : O_DIRECT) | create_flag, owner_);
    struct stat attributes {};
    if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) != 0) {
      const int error = errno;
      return classify_read_error(error, make_open_error("open for direct I/O", path));
    }
    return std::unique_ptr<File>(std::make_unique<LinuxFile>(
        loop_, pool_, reserve_, ring_.get(), is_buffered ? &submitter_ : nullptr, std::move(path),
        std::move(descriptor), attributes.st_size));
  }

  void create_file(const std::string& name, DiskCallback callback) override {
    if (may_recreate_) recreate_removed_directory();
    operations_.start_operation(
        [this, name] {
          FileDescriptor descriptor =
              reserve_.open_at(descriptor_, name.c_str(), O_RDWR | O_CREAT, owner_);
          if (!descriptor.is_open()) return make_open_error("create", get_path(name));
          reserve_.close_file(std::move(descriptor));
          return Status();
        },
        std::move(callback));
  }

  void link_file(const std::string& path, const std::string& name, DiskCallback callback) override {
    operations_.start_operation([=, this] { return link_own_file(path, name); },
                                std::move(callback));
  }

  StatusOr<std::unique_ptr<File>> open_mirror(const std::string& path_prefix,
                                              const std::string& suffix) override {
    const std::string parent_path = get_parent_directory(path_prefix);
    FileDescriptor parent = reserve_.open_at(AT_FDCWD, parent_path.c_str(), O_RDONLY | O_DIRECTORY);
    if (!parent.is_open()) return make_open_error("open directory", parent_path);
    MINITX_ASSIGN_OR_RETURN(const auto paths, list_paths(parent, path_prefix));
    reserve_.close_file(std::move(parent));
    struct stat directory_attributes {};
    if (fstat(descriptor_, &directory_attributes) != 0)
      return make_system_error("stat", directory_);
    for (const std::string& path : paths) {
      struct stat attributes {};
      if (!path.ends_with(suffix + kMirrorSuffix)) continue;
      FileDescriptor file =
          reserve_.open_at(AT_FDCWD, path.c_str(), access_flag_ | O_DIRECT | O_NOFOLLOW);
      if (!file.is_open() || fstat(file.get(), &attributes) != 0) {
        return make_open_error("open for direct I/O", path);
      }
      if (attributes.st_uid != directory_attributes.st_uid && attributes.st_uid != geteuid())
        continue;
      return std::unique_ptr<File>(std::make_unique<LinuxFile>(
          loop_, pool_, reserve_, nullptr, nullptr, path, std::move(file), attributes.st_size));
    }
    return make_error(StatusCode::kNotFound, "no such file: path={}*{}{}", path_prefix, suffix,
                      kMirrorSuffix);
  }

  StatusOr<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    rewinddir(stream_.get());
    while (true) {
      errno = 0;
      const dirent* entry = readdir(stream_.get());  // NOLINT(concurrency-mt-unsafe)
      if (entry == nullptr) break;
      // A directory that is a mount point contains lost+found.
      struct stat attributes {};
      fstatat(descriptor_, entry->d_name, &attributes, 0);
      if (!S_ISDIR(attributes.st_mode)) names.emplace_back(entry->d_name);
    }
    if (errno != 0) return make_system_error("list", directory_);
    std::sort(names.begin(), names.end());
    return names;
  }

  bool has_file(const std::string& name) override {
    return faccessat(descriptor_, name.c_str(), F_OK, 0) == 0 || errno != ENOENT;
  }

  bool poll_directory_change() override {
    struct stat attributes {};
    if (fstat(descriptor_, &attributes) != 0) return true;
    const auto now = std::chrono::steady_clock::now();
    const std::pair change_time(attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
    if (std::exchange(change_time_, change_time) != change_time) {
      ambiguity_end_time_ = now + kMaxTimestampGranularity;
    }
    // Until that time, a further change can get the same timestamp.
    return std::exchange(poll_time_, now) < ambiguity_end_time_;
  }

  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    if (renameat(descriptor_, old_name.c_str(), descriptor_, new_name.c_str()) == 0) {
      return {};
    }
    return make_system_error("rename", get_path(old_name) + " to " + new_name);
  }

  void rename_in_background(const std::string& old_name, const std::string& new_name,
                            DiskCallback callback) override {
    operations_.start_operation([=, this] { return rename_file(old_name, new_name); },
                                std::move(callback));
  }

  Status remove_file(const std::string& name) override {
    // While the file is open, unlinkat does not free its blocks.
    FileDescriptor descriptor = reserve_.open_at(descriptor_, name.c_str(), O_PATH);
    Status status = unlinkat(descriptor_, name.c_str(), 0) == 0
                        ? Status()
                        : make_system_error("remove", get_path(name));
    if (descriptor.is_open()) close_on_worker(pool_, reserve_, std::move(descriptor));
    return status;
  }

  void sync_directory(DiskCallback callback) override {
    operations_.start_operation(
        [this] {
          return fsync(descriptor_) == 0 ? Status() : make_system_error("sync", directory_);
        },
        std::move(callback));
  }

 private:
  void poll_completions() override {
    if (ring_ != nullptr) ring_->reap_completions();
  }

  std::string get_path(const std::string& name) const { return directory_ + "/" + name; }

  Status link_own_file(const std::filesystem::path& path, const std::string& name) {
    MINITX_ASSIGN_OR_RETURN(const FileDescriptor parent,
                            open_own_file(AT_FDCWD, path.parent_path(), O_PATH | O_DIRECTORY));
    MINITX_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_own_file(parent.get(), path.filename(), O_RDONLY | O_NONBLOCK));
    unlinkat(descriptor_, name.c_str(), 0);
    // AT_EMPTY_PATH needs a capability. Unlike fdatasync, fsync covers the link count.
    const std::string source = fmt::format("/proc/self/fd/{}", file.get());
    if (linkat(AT_FDCWD, source.c_str(), descriptor_, name.c_str(), AT_SYMLINK_FOLLOW) != 0 ||
        fsync(file.get()) != 0) {
      return make_system_error("link", path.string() + " to " + get_path(name));
    }
    return {};
  }

  // After a failure, create_file fails with kNotFound, and its next call tries again.
  void recreate_removed_directory() {
    struct stat attributes {};
    if (fstat(descriptor_, &attributes) != 0 || attributes.st_nlink != 0 ||
        lstat(directory_.c_str(), &attributes) == 0 || !may_recreate_() ||
        !create_directory(directory_, owner_, S_IRWXU).ok()) {
      return;
    }
    const FileDescriptor directory(open_path(directory_, O_RDONLY | O_DIRECTORY));
    // dup3 also redirects stream_ and the operations on worker threads.
    if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0 ||
        (ring_ != nullptr && !ring_->replace_directory(directory.get())) ||
        dup3(directory.get(), descriptor_, O_CLOEXEC) < 0) {
      rmdir(directory_.c_str());
      return;
    }
    spdlog::warn("the removed data directory is created again: path={}", directory_);
  }

  EventLoop& loop_;
  const std::function<bool()> may_recreate_;
  const DirectoryOwner owner_;
  const std::string directory_;
  // It stays open, so that list_files needs no descriptor.
  const DirectoryStream stream_;
  const int descriptor_ = dirfd(stream_.get());
  const int access_flag_;
  std::pair<time_t, int64_t> change_time_;
  std::chrono::steady_clock::time_point ambiguity_end_time_;
  std::chrono::steady_clock::time_point poll_time_;
  std::unique_ptr<WriteRing> ring_;
  SyncSubmitter submitter_;
  DescriptorReserve reserve_{kReservedDescriptorCount};
  WorkerPool pool_{kMaxDiskThreadCount};
  OperationGroup operations_{loop_, pool_};
};

// The parts of a SharedFile that outlive its LinuxFile.
class SharedFileResources : private EventLoop::CompletionQueue {
 protected:
  SharedFileResources(EventLoop& loop, int descriptor)
      : locked_descriptor_(descriptor), loop_(loop) {
    if (auto ring = WriteRing::create(loop, descriptor); ring.ok()) own_ring_ = *std::move(ring);
    loop_.add_completion_queue(*this);
  }
  ~SharedFileResources() override { loop_.remove_completion_queue(*this); }

  const int locked_descriptor_;
  std::unique_ptr<WriteRing> own_ring_;  // May be null.

 private:
  void poll_completions() override {
    if (own_ring_ != nullptr) own_ring_->reap_completions();
  }

  EventLoop& loop_;
};

struct SharedFileDescriptors {
  FileDescriptor file;
  FileDescriptor mirror;
};

// Holds an exclusive lock on its file from before the first write until it ends.
class SharedFile final : private SharedFileResources, public LinuxFile {
 public:
  SharedFile(EventLoop& loop, WorkerPool& pool, DescriptorReserve& reserve, const std::string& path,
             SharedFileDescriptors descriptors, Task on_ended)
      : SharedFileResources(loop, descriptors.file.get()),
        LinuxFile(loop, pool, reserve, own_ring_.get(), nullptr, path, std::move(descriptors.file),
                  0),
        mirror_(loop, pool, reserve, own_ring_.get(), nullptr, path + kMirrorSuffix,
                std::move(descriptors.mirror), 0),
        on_ended_(std::move(on_ended)) {}
  // Either the factory's count of the links, or remove_unused_shared_files, sees the file unused.
  ~SharedFile() override {
    flock(locked_descriptor_, LOCK_UN);
    on_ended_();
  }

  bool is_truncated_externally() const override {
    return LinuxFile::is_truncated_externally() || mirror_.is_truncated_externally();
  }

  void write_and_sync(uint64_t offset, ByteView data, DiskCallback callback) override {
    auto finish_write =
        [first_status = std::make_shared<std::optional<Status>>(),
         callback = std::make_shared<DiskCallback>(std::move(callback))](const Status& status) {
          if (first_status->has_value()) return (*callback)(status.ok() ? **first_status : status);
          *first_status = status;
        };
    LinuxFile::write_and_sync(offset, data, finish_write);
    mirror_.write_and_sync(offset, data, std::move(finish_write));
  }

 private:
  LinuxFile mirror_;
  Task on_ended_;
};

// Removes a shared file and its mirror, and returns true, unless a data directory links the file.
bool remove_if_unlinked(const std::string& path) {
  struct stat attributes {};
  // The links of a file that an operator has deleted cannot be counted, and may need the mirror.
  if (lstat(path.c_str(), &attributes) != 0) return true;
  if (S_ISREG(attributes.st_mode) && attributes.st_nlink > 1) return false;
  unlink((path + kMirrorSuffix).c_str());
  unlink(path.c_str());
  return true;
}

class LinuxSharedFileFactory final : public SharedFileFactory {
 public:
  explicit LinuxSharedFileFactory(EventLoop& loop) : loop_(loop) {}
  ~LinuxSharedFileFactory() override { end_files({}); }

  void create_file(const std::string& path_prefix, const std::string& suffix,
                   Callback callback) override {
    const auto descriptors = std::make_shared<SharedFileDescriptors>();
    const auto old_paths = std::make_shared<std::vector<std::string>>();
    operations_.start_operation(
        [=] { return create_files(path_prefix, suffix, *descriptors, *old_paths); },
        [=, this, path = path_prefix + suffix,
         callback = std::move(callback)](const Status& status) mutable {
          if (!status.ok() && descriptors->file.is_open()) old_paths->push_back(path);
          end_files(std::move(*old_paths));
          if (!status.ok()) return callback(status);
          callback(std::unique_ptr<File>(
              std::make_unique<SharedFile>(loop_, pool_, reserve_, path, std::move(*descriptors),
                                           [this, path] { end_files({path}); })));
        });
  }

 private:
  static Status create_files(const std::filesystem::path& path_prefix, const std::string& suffix,
                             SharedFileDescriptors& descriptors,
                             std::vector<std::string>& old_paths) {
    MINITX_ASSIGN_OR_RETURN(
        const FileDescriptor parent,
        open_own_file(AT_FDCWD, path_prefix.parent_path(), O_RDONLY | O_DIRECTORY));
    MINITX_ASSIGN_OR_RETURN(old_paths, list_paths(parent, path_prefix));
    for (std::string& path : old_paths) {
      if (path.ends_with(kMirrorSuffix)) path.resize(path.rfind(kMirrorSuffix));
    }
    const std::string name = path_prefix.filename().native() + suffix;
    constexpr int kFlags = O_RDWR | O_CREAT | O_EXCL | O_DIRECT;
    descriptors.file = FileDescriptor(open_path(name, kFlags, 0600, parent.get()));
    if (descriptors.file.is_open() && flock(descriptors.file.get(), LOCK_EX) == 0) {
      descriptors.mirror =
          FileDescriptor(open_path(name + kMirrorSuffix, kFlags, 0600, parent.get()));
    }
    if (descriptors.mirror.is_open() && fsync(parent.get()) == 0) return {};
    return make_open_error("create", path_prefix.native() + suffix);
  }

  // Removes `paths` and the files that have ended before, as soon as no data directory links them.
  void end_files(std::vector<std::string> paths) {
    const auto has_linked_files = std::make_shared<bool>();
    operations_.start_operation(
        [this, has_linked_files, paths = std::move(paths)] {
          const std::scoped_lock lock(mutex_);
          ended_paths_.insert(paths.begin(), paths.end());
          std::erase_if(ended_paths_, remove_if_unlinked);
          *has_linked_files = !ended_paths_.empty();
          return Status();
        },
        [this, has_linked_files](const Status&) {
          if (*has_linked_files) timer_.start_after(kLinkCheckInterval, [this] { end_files({}); });
        });
  }

  EventLoop& loop_;
  std::mutex mutex_;
  std::set<std::string> ended_paths_;  // Only the workers access it.
  DescriptorReserve reserve_{0};
  WorkerPool pool_{kMaxDiskThreadCount};
  OperationGroup operations_{loop_, pool_};
  Timer timer_{loop_};
};

Status lock_directory(int descriptor, const std::string& directory, OpenMode mode) {
  for (Duration waited_time = 0s; waited_time < kLockTimeout; waited_time += kLockRetryDelay) {
    if (flock(descriptor, (mode == OpenMode::kReadOnly ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) {
      return {};
    }
    if (errno != EWOULDBLOCK) return make_system_error("lock data directory", directory);
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "data directory is locked by another process: path={}", directory);
}

}  // namespace

StatusOr<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& directory,
                                          OpenMode mode, DirectoryOwner owner,
                                          std::function<bool()> may_recreate) {
  if (mode == OpenMode::kCreateIfMissing) {
    MINITX_RETURN_IF_ERROR(create_directory(directory, owner, S_IRWXU));
  }
  const int descriptor = open_path(directory, O_RDONLY | O_DIRECTORY);
  DirectoryStream stream(descriptor < 0 ? nullptr : fdopendir(descriptor));
  if (stream == nullptr) return make_system_error("open data directory", directory);
  MINITX_RETURN_IF_ERROR(lock_directory(dirfd(stream.get()), directory, mode));
  return std::unique_ptr<Disk>(std::make_unique<LinuxDisk>(loop, directory, std::move(stream), mode,
                                                           owner, std::move(may_recreate)));
}

std::unique_ptr<SharedFileFactory> create_shared_file_factory(EventLoop& loop) {
  return std::make_unique<LinuxSharedFileFactory>(loop);
}

void remove_unused_shared_files(const std::string& path_prefix) {
  const StatusOr<FileDescriptor> parent =
      open_own_file(AT_FDCWD, get_parent_directory(path_prefix), O_RDONLY | O_DIRECTORY);
  if (!parent.ok()) return;
  const StatusOr<std::vector<std::string>> paths = list_paths(*parent, path_prefix);
  if (!paths.ok()) return;
  for (const std::string& path : *paths) {
    if (path.ends_with(kMirrorSuffix)) continue;
    const StatusOr<FileDescriptor> file = open_own_file(AT_FDCWD, path, O_RDONLY | O_NONBLOCK);
    // An empty file may be about to get its lock.
    if (file.ok() && lseek(file->get(), 0, SEEK_END) > 0 &&
        flock(file->get(), LOCK_SH | LOCK_NB) == 0) {
      remove_if_unlinked(path);
    }
  }
}

}  // namespace minitx
