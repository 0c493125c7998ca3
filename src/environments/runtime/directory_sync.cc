#include "runtime/directory_sync.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "config/files.h"

namespace minitx {
namespace {

// An entry that this user cannot open holds nothing that a server of this user could read.
Status sync_entry(int directory, const std::filesystem::path& name, const std::string& path) {
  const FileDescriptor file(open_path(name, O_RDONLY | O_NONBLOCK, 0, directory));
  if (!file.is_open() && (errno == EACCES || errno == ENOENT || errno == ELOOP)) return {};
  return file.is_open() && fsync(file.get()) == 0 ? Status() : make_system_error("sync", path);
}

}  // namespace

Status sync_directory_tree(const std::string& directory) {
  FileDescriptor current(open_path(directory, O_PATH | O_DIRECTORY));
  struct stat child {};
  if (!current.is_open() || fstat(current.get(), &child) != 0) {
    return make_system_error("open", directory);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (std::error_code type_error; !entry->is_regular_file(type_error)) continue;
    MINITX_RETURN_IF_ERROR(sync_entry(current.get(), entry->path().filename(), entry->path()));
  }
  if (error) {
    errno = error.value();
    return make_system_error("list", directory);
  }
  for (std::string path = directory;; path += "/..") {
    MINITX_RETURN_IF_ERROR(sync_entry(current.get(), ".", path));
    current = FileDescriptor(open_path("..", O_PATH | O_DIRECTORY, 0, current.get()));
    struct stat parent {};
    if (!current.is_open() || fstat(current.get(), &parent) != 0 || parent.st_dev != child.st_dev ||
        parent.st_ino == child.st_ino) {
      return {};
    }
    child = parent;
  }
}

}  // namespace minitx
