#include "mount/helper_calls.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <set>
#include <system_error>
#include <thread>

#include "base/file_descriptor.h"
#include "mount/helper_service.h"

namespace minitx::mount {
namespace {

constexpr int kMaxFetchCount = 4;

// A `struct file_handle` of the type FILEID_INO64_GEN.
using FileHandle = std::array<uint32_t, 5>;

FileHandle make_file_handle(FuseNodeId node_id) {
  constexpr uint32_t kHandleType = 0x81;
  constexpr uint32_t kGeneration = 0;
  return {3 * sizeof(uint32_t), kHandleType, static_cast<uint32_t>(node_id >> 32),
          static_cast<uint32_t>(node_id), kGeneration};
}

file_handle* view_file_handle(FileHandle& handle) {
  return reinterpret_cast<file_handle*>(handle.data());
}

bool read_attributes(int descriptor, int sync_flag, struct statx& values) {
  return statx(descriptor, "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &values) == 0;
}

bool is_same_id(uint32_t cached_id, uint32_t sent_id) {
  // statx reports this for an id that the mount's user namespace does not map.
  constexpr uint32_t kOverflowId = 65534;
  return cached_id == sent_id || cached_id == kOverflowId;
}

// Another file system can cover a path, and a rename can change it.
bool refers_to_node(const FileDescriptor& file, dev_t device_number, FuseNodeId node_id) {
  struct statx values = {};
  FileHandle handle = make_file_handle(0);
  int mount_id = 0;
  return file.is_open() && read_attributes(file.get(), AT_STATX_DONT_SYNC, values) &&
         makedev(values.stx_dev_major, values.stx_dev_minor) == device_number &&
         name_to_handle_at(file.get(), "", view_file_handle(handle), &mount_id, AT_EMPTY_PATH) ==
             0 &&
         handle == make_file_handle(node_id);
}

// Opens a path of any length with O_PATH. `resolve_flags` are those of openat2.
FileDescriptor open_path(int directory, std::string_view path, uint64_t resolve_flags) {
  const size_t length = path.size() < PATH_MAX ? path.size() : path.rfind('/', PATH_MAX - 1);
  const std::string prefix(path.substr(0, length));
  const open_how options = {.flags = O_PATH | O_NOFOLLOW, .resolve = resolve_flags};
  FileDescriptor file(
      static_cast<int>(syscall(SYS_openat2, directory, prefix.c_str(), &options, sizeof(options))));
  if (!file.is_open() || prefix.size() == path.size()) return file;
  return open_path(file.get(), path.substr(length + 1), resolve_flags);
}

FileDescriptor open_alias(const FileDescriptor& root, FuseNodeId node_id) {
  static std::atomic<uint64_t> last_serial_number = 0;
  // An attempt fails if that of another helper overtakes it.
  for (int count = 0; count < kMaxFetchCount; ++count) {
    const std::string name = NodeAlias{node_id, ++last_serial_number}.format_name();
    FileDescriptor file(openat(root.get(), name.c_str(), O_PATH | O_NOFOLLOW));
    if (!file.is_open()) continue;
    // This lookup fails, which drops the dentry. It would keep a removed file from being freed.
    const FileDescriptor repeated(openat(root.get(), name.c_str(), O_PATH | O_NOFOLLOW));
    return file;
  }
  return {};
}

FileDescriptor open_node(const MountLocation& mount, const NodeLocation& node) {
  FileDescriptor root(open(mount.mount_point.c_str(), O_PATH));
  if (!refers_to_node(root, mount.device_number, kRootNodeId)) return {};
  if (node.id == kRootNodeId) return root;
  // A handle also reaches a node without a name, but it needs CAP_DAC_READ_SEARCH.
  const FileDescriptor open_root(openat(root.get(), ".", O_RDONLY | O_DIRECTORY));
  FileHandle handle = make_file_handle(node.id);
  FileDescriptor file(open_by_handle_at(open_root.get(), view_file_handle(handle), O_PATH));
  if (file.is_open() || errno == ESTALE) return file;
  file = open_path(root.get(), node.path, 0);
  if (refers_to_node(file, mount.device_number, node.id)) return file;
  if (node.may_use_alias) file = open_alias(root, node.id);
  return refers_to_node(file, mount.device_number, node.id) ? std::move(file) : FileDescriptor();
}

// Opens and closes the file of `descriptor`, and returns the error number or 0.
int reopen_file(int descriptor, int open_flags) {
  const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
  const FileDescriptor file(open(path.c_str(), open_flags));
  return file.is_open() ? 0 : errno;
}

// Runs `action` on a new thread that has only `kept_descriptors`. Returns false if that fails.
bool run_on_new_thread(const std::set<int>& kept_descriptors, const std::function<bool()>& action) {
  bool is_successful = false;
  try {
    std::thread([&] {
      const int end_descriptor = kept_descriptors.empty() ? 0 : *kept_descriptors.rbegin() + 1;
      if (close_range(end_descriptor, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
      int first_descriptor = 0;
      for (const int descriptor : kept_descriptors) {
        if (descriptor > first_descriptor) close_range(first_descriptor, descriptor - 1, 0);
        first_descriptor = descriptor + 1;
      }
      is_successful = action();
    }).join();
  } catch (const std::system_error&) {
    return false;
  }
  return is_successful;
}

}  // namespace

bool run_on_node(const MountLocation& mount, const NodeLocation& node,
                 const std::function<bool(int descriptor)>& action) {
  return run_on_new_thread({}, [&] {
    const FileDescriptor file = open_node(mount, node);
    return file.is_open() && action(file.get());
  });
}

void open_hidden_node(const HiddenFile& root, dev_t device_number, FuseNodeId node_id,
                      const RegisteredFile& file) {
  run_on_new_thread({root.get_receiver(), file.get_ring_descriptor()}, [&] {
    const FileDescriptor directory = root.load_file();
    // Unlike an open of the root directory, fchdir causes no event of inotify.
    if (!refers_to_node(directory, device_number, kRootNodeId) || unshare(CLONE_FS) != 0 ||
        fchdir(directory.get()) != 0) {
      return false;
    }
    FileHandle handle = make_file_handle(node_id);
    file.store_file(FileDescriptor(open_by_handle_at(AT_FDCWD, view_file_handle(handle),
                                                     O_RDONLY | O_NONBLOCK | kKeepPagesFlag)));
    return true;
  });
}

PathState walk_path(const MountLocation& mount, const NodeLocation& node) {
  PathState state = PathState::kUnreachable;
  run_on_node(mount, {.id = kRootNodeId}, [&](int root) {
    const FileDescriptor file = open_path(root, node.path, RESOLVE_NO_XDEV);
    if (file.is_open() || errno == ESTALE || errno == ELOOP || errno == ENOENT) {
      const bool is_found = refers_to_node(file, mount.device_number, node.id);
      state = is_found ? PathState::kFound : PathState::kBusy;
    }
    return true;
  });
  return state;
}

bool send_rename(const MountLocation& mount, const DentryRename& rename,
                 std::atomic<pid_t>& thread_id) {
  return run_on_node(mount, rename.old_parent, [&](int old_parent) {
    const FileDescriptor new_parent = open_node(mount, rename.new_parent);
    thread_id = gettid();
    return renameat(old_parent, rename.old_name.c_str(), new_parent.get(),
                    rename.new_name.c_str()) == 0;
  });
}

bool stat_until_applied(int descriptor, HelperReplies& replies) {
  for (int count = 0; count < kMaxFetchCount; ++count) {
    struct statx cached = {};
    replies.expect_reply(gettid());
    const bool is_fetched = read_attributes(descriptor, AT_STATX_FORCE_SYNC, cached);
    const std::optional<fs::Attributes> sent = replies.take_reply(gettid());
    if (!is_fetched || !sent || !read_attributes(descriptor, AT_STATX_DONT_SYNC, cached))
      return false;
    if (cached.stx_mode == sent->mode && is_same_id(cached.stx_uid, sent->user_id) &&
        is_same_id(cached.stx_gid, sent->group_id) &&
        (!S_ISREG(sent->mode) || cached.stx_size == sent->size)) {
      return true;
    }
  }
  return false;
}

bool drop_pages(int descriptor) { return reopen_file(descriptor, O_RDONLY | O_NONBLOCK) == 0; }

bool start_lease_break(int descriptor) {
  return reopen_file(descriptor, O_ACCMODE | O_NONBLOCK | kKeepPagesFlag) == EWOULDBLOCK;
}

bool wait_for_lease_break(int descriptor) { return reopen_file(descriptor, O_WRONLY) == 0; }

bool send_empty_setattr(int descriptor) {
  return fchownat(descriptor, "", -1, -1, AT_EMPTY_PATH) == 0;
}

bool probe_directory_lock(int descriptor) {
  const std::string name(fs::kMaxNameBytes + 1, '-');
  struct stat values = {};
  return fstatat(descriptor, name.c_str(), &values, 0) != 0 &&
         errno == HelperService::kProbeErrorNumber;
}

bool shrink_dentry_cache(int root_descriptor) {
  const FileDescriptor context(fspick(root_descriptor, "", FSPICK_EMPTY_PATH));
  return fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) == 0;
}

}  // namespace minitx::mount
