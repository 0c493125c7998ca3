#include "cli/file_system_access.h"

#include "base/errors.h"
#include "fs/status.h"

namespace minitx::cli {

Status use_file_system(const std::string& cluster_file,
                       const std::optional<fs::FormatOptions>& format,
                       const std::function<Status(fs::FileSystem&)>& action) {
  MINITX_ASSIGN_OR_RETURN(const auto client,
                          Client::connect(cluster_file, {.use_background_thread = false}));
  MINITX_ASSIGN_OR_RETURN(const auto file_system,
                          make_status_or(fs::FileSystem::open(
                              *client, {.use_background_thread = false, .format = format})));
  return action(*file_system);
}

}  // namespace minitx::cli
