#include "config/paths.h"

#include <absl/cleanup/cleanup.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <optional>
#include <tuple>

namespace minitx {
namespace {

constexpr int kMaxLinkCount = 40;  // As in Linux.

// Keeps errno.
auto close_on_exit(int descriptor) {
  return absl::Cleanup([descriptor] {
    const int error = errno;
    if (descriptor >= 0) close(descriptor);
    errno = error;
  });
}

// The list only grows. It needs no mutex, which a fork could leave locked.
struct OwnerRequirement {
  std::filesystem::path path;
  uid_t user_id = 0;
  const OwnerRequirement* next = nullptr;
};
std::atomic<const OwnerRequirement*> first_requirement = nullptr;

// Returns `descriptor`, which `path` has opened, or closes it if it has the wrong owner.
int check_required_owner(const std::filesystem::path& path, int descriptor) {
  if (descriptor < 0) return descriptor;
  for (const OwnerRequirement* entry = first_requirement; entry != nullptr; entry = entry->next) {
    struct stat attributes {};
    if (entry->path != path ||
        (fstat(descriptor, &attributes) == 0 && attributes.st_uid == entry->user_id)) {
      continue;
    }
    close(descriptor);
    errno = EACCES;
    return -1;
  }
  return descriptor;
}

struct SymbolicLink {
  uid_t owner_id = 0;
  bool is_in_proc = false;
  std::string target;
};

// Takes the owner and the target from one descriptor, because the entry may be replaced meanwhile.
std::optional<SymbolicLink> read_link(int directory, const char* name) {
  const int entry = openat(directory, name, O_PATH | O_NOFOLLOW | O_CLOEXEC);
  const auto close_entry = close_on_exit(entry);
  std::string target(PATH_MAX, '\0');
  const ssize_t length = entry < 0 ? -1 : readlinkat(entry, "", target.data(), target.size());
  struct stat attributes {};
  struct statfs file_system {};
  if (length < 0 || fstat(entry, &attributes) != 0 || fstatfs(entry, &file_system) != 0) {
    return std::nullopt;
  }
  target.resize(length);
  return SymbolicLink{attributes.st_uid, file_system.f_type == PROC_SUPER_MAGIC, std::move(target)};
}

int resolve_path(int directory, const std::filesystem::path& path, PathOperation operation,
                 int& link_count) {
  if (path.has_parent_path() && path.has_relative_path()) {
    if (!path.has_filename()) {
      return resolve_path(directory, path.parent_path(), operation, link_count);
    }
    const auto open_directory = [](int parent, const char* name, int link_flags) {
      return openat(parent, name, O_PATH | O_DIRECTORY | O_CLOEXEC | link_flags);
    };
    const int parent = check_required_owner(
        path.parent_path(),
        resolve_path(directory, path.parent_path(), open_directory, link_count));
    const auto close_parent = close_on_exit(parent);
    return parent < 0 ? -1 : resolve_path(parent, path.filename(), operation, link_count);
  }
  const std::optional<SymbolicLink> link = read_link(directory, path.c_str());
  if (!link) return operation(directory, path.c_str(), O_NOFOLLOW);
  if (++link_count > kMaxLinkCount || (geteuid() == 0 && link->owner_id != 0)) {
    errno = ELOOP;
    return -1;
  }
  return link->is_in_proc ? operation(directory, path.c_str(), 0)
                          : resolve_path(directory, link->target, operation, link_count);
}

}  // namespace

void require_directory_owner(const std::filesystem::path& path, uid_t user_id) {
  if (geteuid() != 0) return;
  for (const OwnerRequirement* entry = first_requirement; entry != nullptr; entry = entry->next) {
    if (entry->path == path && entry->user_id == user_id) return;
  }
  auto* entry = new OwnerRequirement{path, user_id, first_requirement};
  while (!first_requirement.compare_exchange_weak(entry->next, entry)) {
  }
}

std::string get_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

void inherit_owner(int directory, int descriptor) {
  struct stat attributes {};
  if (geteuid() == 0 && fstatat(directory, "", &attributes, AT_EMPTY_PATH) == 0 &&
      attributes.st_uid != 0) {
    std::ignore = fchown(descriptor, attributes.st_uid, attributes.st_gid);
  }
}

int apply_to_path(const std::filesystem::path& path, PathOperation operation, int directory) {
  if (path.native().size() >= PATH_MAX) {
    errno = ENAMETOOLONG;
    return -1;
  }
  int link_count = 0;
  return resolve_path(directory, path, operation, link_count);
}

int open_path(const std::filesystem::path& path, int flags, mode_t mode, int directory,
              DirectoryOwner owner) {
  flags |= O_CLOEXEC;
  if (geteuid() != 0) return openat(directory, path.c_str(), flags, mode);
  const auto open_entry = [&](int parent, const char* name, int link_flags) {
    if ((flags & O_CREAT) != 0 && owner == DirectoryOwner::kParent) {
      const int descriptor = openat(parent, name, flags | O_EXCL, mode);
      if (descriptor >= 0) inherit_owner(parent, descriptor);
      if (descriptor >= 0 || errno != EEXIST) return descriptor;
    }
    return openat(parent, name, flags | link_flags, mode);
  };
  return check_required_owner(path.has_filename() ? path : path.parent_path(),
                              apply_to_path(path, open_entry, directory));
}

int create_path(const std::filesystem::path& path, DirectoryOwner owner, mode_t mode) {
  const int existing = open_path(path, O_PATH | O_DIRECTORY);
  if (existing >= 0) return close(existing);
  if (errno != ENOENT || !path.has_relative_path()) return -1;
  if (!path.has_filename()) return create_path(path.parent_path(), owner, mode);
  const std::filesystem::path parent_path = path.has_parent_path() ? path.parent_path() : ".";
  if (path.has_parent_path() && create_path(parent_path, owner, ACCESSPERMS) != 0) return -1;
  const int parent = open_path(parent_path, O_RDONLY | O_DIRECTORY);
  const auto close_parent = close_on_exit(parent);
  if (parent < 0) return -1;
  const bool is_new = mkdirat(parent, path.filename().c_str(), mode) == 0;
  if (!is_new && errno != EEXIST) return -1;
  const int child = open_path(path.filename(), O_RDONLY | O_DIRECTORY, 0, parent);
  const auto close_child = close_on_exit(child);
  if (child < 0) return -1;
  if (is_new && owner == DirectoryOwner::kParent) inherit_owner(parent, child);
  return fsync(parent);
}

}  // namespace minitx
