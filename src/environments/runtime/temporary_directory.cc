#include "runtime/temporary_directory.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "config/files.h"
#include "runtime/temporary_file.h"

namespace minitx {
namespace {

// A service manager signals every process of a unit at once. The script runs in the directory,
// because another user may be able to change its path.
constexpr const char* kRemovalScript =
    R"(trap '' HUP INT TERM; read -r line; command -p rm -rf ./*; command -p rmdir "../$0")";

// Returns an errno value. The child has its own session, so a signal to the process group omits it.
int spawn_remover(int directory, const std::string& name, int input_descriptor, pid_t& process_id) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addfchdir_np(&actions, directory);
  posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const std::array<const char*, 5> arguments = {"sh", "-c", kRemovalScript, name.c_str(), nullptr};
  const int error = posix_spawn(&process_id, "/bin/sh", &actions, &attributes,
                                const_cast<char* const*>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

// The owner of `parent` can exchange the new directory for one whose contents must not be removed.
FileDescriptor create_empty_directory(int parent, const std::string& name) {
  if (::mkdirat(parent, name.c_str(), S_IRWXU) != 0) return {};
  FileDescriptor directory(open_path(name, O_PATH | O_DIRECTORY, 0, parent));
  if (!directory.is_open()) return {};
  std::error_code error;
  if (std::filesystem::is_empty(get_descriptor_path(directory.get()), error)) return directory;
  errno = error ? error.value() : ENOTEMPTY;
  return {};
}

}  // namespace

StatusOr<std::unique_ptr<TemporaryDirectory>> TemporaryDirectory::create(
    const std::string& parent_directory) {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error("create", "a pipe");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const std::string name = make_temporary_name();
  const FileDescriptor parent(open_path(parent_directory, O_PATH | O_DIRECTORY));
  const FileDescriptor directory =
      parent.is_open() ? create_empty_directory(parent.get(), name) : FileDescriptor();
  struct stat attributes {};
  if (!directory.is_open() || ::fstat(directory.get(), &attributes) != 0) {
    return make_system_error("create a temporary directory in", parent_directory);
  }
  std::string path = make_absolute_path(parent_directory + "/" + name);
  require_directory_owner(path, attributes.st_uid);
  pid_t process_id = 0;
  if (const int error = spawn_remover(directory.get(), name, read_end.get(), process_id);
      error != 0) {
    ::unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR);
    errno = error;
    return make_system_error("start", "/bin/sh");
  }
  return std::unique_ptr<TemporaryDirectory>(
      new TemporaryDirectory(std::move(path), std::move(write_end), process_id));
}

TemporaryDirectory::~TemporaryDirectory() {
  pipe_ = FileDescriptor();
  while (::waitpid(process_id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace minitx
