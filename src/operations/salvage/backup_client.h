// Reads a backup through the client API.
#pragma once

#include "backup/parallel_jobs.h"
#include "minitx/client.h"

namespace minitx {

// Verifies the backup, and recovers each node into a sparse file in `temporary_directory`, as a
// salvage would. Blocks. The returned client has no background thread, and no longer needs the
// backup. It evaluates compare items, read items of both kinds, and plain write items. A write
// changes only its own files.
StatusOr<std::unique_ptr<Client>> open_backup(const std::string& backup_directory,
                                              const std::string& temporary_directory,
                                              const ProgressCallbacks& progress);

}  // namespace minitx
