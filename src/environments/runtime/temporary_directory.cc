#include "runtime/temporary_directory.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "config/files.h"

namespace minitx {
namespace {

// A service manager signals every process of a unit at once.
constexpr const char* kRemovalScript =
    R"(trap '' HUP INT TERM; read -r line; command -p rm -rf -- "$0")";

// Returns an errno value. The child has its own session, so a signal to the process group omits it.
int spawn_remover(const std::string& path, int input_descriptor, pid_t& process_id) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const std::array<const char*, 5> arguments = {"sh", "-c", kRemovalScript, path.c_str(), nullptr};
  const int error = posix_spawn(&process_id, "/bin/sh", &actions, &attributes,
                                const_cast<char* const*>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

StatusOr<std::unique_ptr<TemporaryDirectory>> TemporaryDirectory::create(
    const std::string& parent_directory) {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error("create", "a pipe");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  std::string path = parent_directory + "/minitx-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    return make_system_error("create a temporary directory in", parent_directory);
  }
  pid_t process_id = 0;
  if (const int error = spawn_remover(path, read_end.get(), process_id); error != 0) {
    ::rmdir(path.c_str());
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
