// A FUSE file system that mirrors a directory and injects disk faults.
//
// Usage: fault_disk <backing_directory> <mount_point>
//
// Each line of standard input is a command, answered by "ok" on standard output. End of input
// unmounts.
//   latency <us>  sets the duration of a sync
//   load_latency <us>  sets the duration of a read of the checkpoint's extents
//   load_error <0|1>  sets whether reads of the checkpoint's extents fail with EIO
//   stall         blocks syncs
//   sync_error    syncs discard their data and fail with EIO
//   full          writes and allocations fail with ENOSPC
//   freeze        blocks all writes and syncs: the instant of a power loss
//   power_off     reverts unsynced sectors and directory entries at random; writes then fail
//   sync          treats all changes so far as durable, like sync(1)
//   heal          returns to normal operation
//
// A write with O_DSYNC syncs only its own range. A new, renamed or removed file needs a sync of
// its directory. File sizes are durable at once.
//
// A replica writes log.tail to the page cache, and only submits its syncs. FUSE would block each
// write behind a whole sync, and a local file system at most behind the write of its page. That
// file therefore takes writes even in a freeze, and its sync returns at once, but takes effect only
// when any other sync would. In sync_error it fails and discards its data like any other.
#define FUSE_USE_VERSION 35
#include <fcntl.h>
#include <fuse.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <iostream>
#include <string_view>
#include <thread>

#include "disk.h"

namespace {

using fault_disk::File;
using fault_disk::FileHandle;
using fault_disk::get_result;

fault_disk::Disk disk;
std::atomic<int64_t> load_latency_us = 0;
std::atomic<bool> has_load_error = false;

// The working directory is the backing directory.
std::filesystem::path get_relative_path(const char* path) {
  return path[1] == '\0' ? "." : std::string(".") + path;
}

FileHandle& get_file(fuse_file_info* info) { return *reinterpret_cast<FileHandle*>(info->fh); }

int open_file(const char* path, mode_t mode, fuse_file_info* info) {
  const int flags = O_RDWR | (info->flags & (O_CREAT | O_EXCL | O_TRUNC));
  std::vector<std::filesystem::path> created;
  if ((flags & O_CREAT) != 0) created.push_back(get_relative_path(path));
  const int descriptor = disk.change_metadata(created, !created.empty(), [&] {
    return open(get_relative_path(path).c_str(), flags, mode);
  });
  if (descriptor < 0) return descriptor;
  info->fh = reinterpret_cast<uint64_t>(new FileHandle(std::make_shared<File>(descriptor)));
  get_file(info)->has_background_syncs = std::string_view(path).ends_with("/log.tail");
  return 0;
}

void add_file_operations(fuse_operations& operations) {
  operations.create = open_file;
  operations.open = [](const char* path, fuse_file_info* info) { return open_file(path, 0, info); };
  operations.release = [](const char*, fuse_file_info* info) {
    delete &get_file(info);
    return 0;
  };
  operations.read = [](const char* path, char* data, size_t length, off_t offset,
                       fuse_file_info* info) {
    if (path != nullptr && std::string_view(path).ends_with("/extents")) {
      std::this_thread::sleep_for(std::chrono::microseconds(load_latency_us));
      if (has_load_error) return -EIO;
    }
    return get_result(pread(get_file(info)->descriptor, data, length, offset));
  };
  operations.write = [](const char*, const char* data, size_t length, off_t offset,
                        fuse_file_info* info) {
    return disk.write(get_file(info), data, length, offset, (info->flags & O_DSYNC) != 0);
  };
  operations.fsync = [](const char*, int, fuse_file_info* info) {
    return disk.sync_file(*get_file(info));
  };
  operations.fallocate = [](const char*, int mode, off_t offset, off_t length,
                            fuse_file_info* info) {
    return disk.change_metadata({}, (mode & FALLOC_FL_PUNCH_HOLE) == 0, [&] {
      return fallocate(get_file(info)->descriptor, mode, offset, length);
    });
  };
  operations.lseek = [](const char*, off_t offset, int whence, fuse_file_info* info) -> off_t {
    const off_t result = lseek(get_file(info)->descriptor, offset, whence);
    return result < 0 ? -errno : result;
  };
  operations.truncate = [](const char* path, off_t length, fuse_file_info* info) {
    return disk.change_metadata({}, false, [&] {
      return info != nullptr ? ftruncate(get_file(info)->descriptor, length)
                             : truncate(get_relative_path(path).c_str(), length);
    });
  };
}

void add_directory_operations(fuse_operations& operations) {
  operations.getattr = [](const char* path, struct stat* attributes, fuse_file_info* info) {
    return get_result(info != nullptr ? fstat(get_file(info)->descriptor, attributes)
                                      : lstat(get_relative_path(path).c_str(), attributes));
  };
  operations.readdir = [](const char* path, void* buffer, fuse_fill_dir_t fill, off_t,
                          fuse_file_info*, fuse_readdir_flags) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(get_relative_path(path), error)) {
      fill(buffer, entry.path().filename().c_str(), nullptr, 0, fuse_fill_dir_flags{});
    }
    return -error.value();
  };
  operations.mkdir = [](const char* path, mode_t mode) {
    return disk.change_metadata({get_relative_path(path)}, true,
                                [&] { return mkdir(get_relative_path(path).c_str(), mode); });
  };
  operations.rmdir = [](const char* path) {
    return disk.change_metadata({}, false, [&] { return rmdir(get_relative_path(path).c_str()); });
  };
  operations.link = [](const char* source, const char* target) {
    return disk.change_metadata({get_relative_path(target)}, true, [&] {
      return link(get_relative_path(source).c_str(), get_relative_path(target).c_str());
    });
  };
  operations.unlink = [](const char* path) {
    return disk.change_metadata({get_relative_path(path)}, false,
                                [&] { return unlink(get_relative_path(path).c_str()); });
  };
  operations.rename = [](const char* source, const char* target, unsigned flags) {
    return disk.change_metadata({get_relative_path(source), get_relative_path(target)}, false, [&] {
      return renameat2(AT_FDCWD, get_relative_path(source).c_str(), AT_FDCWD,
                       get_relative_path(target).c_str(), flags);
    });
  };
  operations.fsyncdir = [](const char* path, int, fuse_file_info*) {
    return disk.sync_directory(get_relative_path(path));
  };
  operations.statfs = [](const char*, struct statvfs* usage) {
    return get_result(statvfs(".", usage));
  };
}

void serve_commands() {
  for (std::string command; std::cin >> command;) {
    if (command == "latency") {
      int64_t microseconds = 0;
      std::cin >> microseconds;
      disk.set_latency(std::chrono::microseconds(microseconds));
    } else if (command == "load_latency") {
      int64_t microseconds = 0;
      std::cin >> microseconds;
      load_latency_us = microseconds;
    } else if (command == "load_error") {
      bool is_enabled = false;
      std::cin >> is_enabled;
      has_load_error = is_enabled;
    } else if (command == "sync") {
      disk.sync_all();
    } else {
      disk.set_mode(command);
    }
    std::cout << "ok" << std::endl;
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || chdir(arguments[1]) != 0) {
    std::cerr << "usage: fault_disk <backing_directory> <mount_point>, both absolute\n";
    return 2;
  }
  fuse_operations operations{};
  operations.init = [](fuse_conn_info*, fuse_config* config) -> void* {
    // Tests change the backing directory between restarts, so the kernel must cache nothing.
    config->direct_io = 1;
    config->attr_timeout = config->entry_timeout = 0;
    config->hard_remove = 1;
    return nullptr;
  };
  add_file_operations(operations);
  add_directory_operations(operations);
  fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
  fuse* file_system = fuse_new(&fuse_arguments, &operations, sizeof(operations), nullptr);
  if (file_system == nullptr || fuse_mount(file_system, arguments[2]) != 0) return 1;
  std::thread([file_system] {
    fuse_loop_config config{.clone_fd = 0, .max_idle_threads = 10};
    fuse_loop_mt(file_system, &config);
  }).detach();
  serve_commands();
  disk.sync_all();
  disk.set_mode("power_off");
  // The worker threads would report that the unmount closed their device.
  close(STDERR_FILENO);
  fuse_unmount(file_system);
  _exit(0);
}
