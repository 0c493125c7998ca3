#include "cli/file_system_access.h"

#include "base/errors.h"
#include "fs/status.h"

namespace minitx::cli {

Status use_file_system(Client& client, fs::FileSystemOptions options,
                       const FileSystemAction& action) {
  options.use_background_thread = false;
  MINITX_ASSIGN_OR_RETURN(const auto file_system,
                          make_status_or(fs::FileSystem::open(client, std::move(options))));
  return action(*file_system);
}

Status use_file_system(const std::string& cluster_file, fs::FileSystemOptions options,
                       const FileSystemAction& action) {
  MINITX_ASSIGN_OR_RETURN(const auto client,
                          Client::connect(cluster_file, {.use_background_thread = false}));
  return use_file_system(*client, std::move(options), action);
}

}  // namespace minitx::cli
