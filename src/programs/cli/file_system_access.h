// Opens the file system for one command.
#pragma once

#include <functional>
#include <string>

#include "minitx/fs/file_system.h"

namespace minitx::cli {

// Connects, and calls `action` with the file system.
Status use_file_system(const std::string& cluster_file,
                       const std::optional<fs::FormatOptions>& format,
                       const std::function<Status(fs::FileSystem&)>& action);

}  // namespace minitx::cli
