// Opens the file system for one command.
#pragma once

#include <functional>
#include <string>

#include "minitx/fs/file_system.h"

namespace minitx::cli {

using FileSystemAction = std::function<Status(fs::FileSystem&)>;

// `client` must have no background thread.
Status use_file_system(Client& client, fs::FileSystemOptions options,
                       const FileSystemAction& action);
// Connects, and calls `action` with the file system.
Status use_file_system(const std::string& cluster_file, fs::FileSystemOptions options,
                       const FileSystemAction& action);

}  // namespace minitx::cli
