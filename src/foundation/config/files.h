// Whole-file I/O for small files outside the commit path.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "config/paths.h"
#include "minitx/status.h"

namespace minitx {

// Describes errno as "cannot <action> <subject>: <reason>".
Status make_system_error(std::string_view action, std::string_view subject);

inline constexpr size_t kMaxReadFileBytes = size_t{256} << 20;

// Also reads pipes and files under /proc. Fails beyond `max_bytes`.
// Sets `owner_id`, if given, to the owner of the file that was read, whatever `path` names by then.
StatusOr<std::string> read_file(const std::string& path, uid_t* owner_id = nullptr,
                                size_t max_bytes = kMaxReadFileBytes);
// `name` is for the error message.
StatusOr<std::string> read_descriptor(int descriptor, std::string_view name,
                                      size_t max_bytes = kMaxReadFileBytes);
// Like read_file, from the current position. Opening /dev/stdin would restart a regular file at
// offset 0, and fails for a socket.
StatusOr<std::string> read_standard_input();
// Returns `text` without the UTF-8 byte order mark that some editors put first.
std::string_view strip_byte_order_mark(std::string_view text);
// After a crash the file has either its old or its new contents. Follows symbolic links as
// open_path does, and keeps the owner, the permissions and the access control list.
Status replace_file(const std::string& link_path, std::string_view contents);
// Returns root's id if there is no such file.
uid_t find_file_owner(const std::string& path);
// Returns a path of the same file without "." and "..". It resolves only the symbolic links that
// precede a "..", and stays relative if the working directory was removed.
std::string make_absolute_path(const std::string& path);
std::string get_parent_directory(const std::string& path);
// See create_path.
Status create_directory(const std::string& path, DirectoryOwner owner = DirectoryOwner::kCaller,
                        mode_t mode = 0777);

}  // namespace minitx
