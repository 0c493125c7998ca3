// Opens and creates the files that a process writes. Root follows only symbolic links that root
// owns, in every component of a path, so the owner of a directory cannot redirect root's writes.
// Each check applies to a descriptor, and the next step uses that descriptor.
#pragma once

#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include <filesystem>
#include <string>

namespace minitx {

// Like a system call, each function returns -1 and sets errno on failure: ELOOP for a refused link.

// `link_flags` is O_NOFOLLOW, except for a link of /proc, which only the kernel can follow.
using PathOperation = absl::FunctionRef<int(int directory, const char* name, int link_flags)>;

// Follows the links of `path`, and returns the result of `operation` on the last directory entry,
// which need not exist.
int apply_to_path(const std::filesystem::path& path, PathOperation operation,
                  int directory = AT_FDCWD);

// Who gets a file or directory that root creates.
enum class DirectoryOwner : uint8_t { kCaller, kParent };

// Like openat with O_CLOEXEC. Precondition: DirectoryOwner::kParent is not combined with O_EXCL.
int open_path(const std::filesystem::path& path, int flags, mode_t mode = 0,
              int directory = AT_FDCWD, DirectoryOwner owner = DirectoryOwner::kCaller);

// From now on, these functions fail with EACCES for a path that starts with the absolute `path`,
// unless `user_id` owns the directory that they find there. Applies only to root. Thread-safe.
void require_directory_owner(const std::filesystem::path& path, uid_t user_id);

// Returns a path that names the file of `descriptor`, for a system call that takes no descriptor.
std::string get_descriptor_path(int descriptor);

// Gives a file that root has created the owner of `directory`, if root has that capability.
void inherit_owner(int directory, int descriptor);

// Creates a directory and its missing parents durably. `mode` applies to the last one.
int create_path(const std::filesystem::path& path, DirectoryOwner owner, mode_t mode);

}  // namespace minitx
