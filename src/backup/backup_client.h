// Reads a backup through the client API.
#pragma once

#include "backup/catalog.h"
#include "minitx/client.h"

namespace minitx {

struct BackupClientOptions {
  // Gets a file per node, as large as the node's data.
  std::string temporary_directory;
  // Called once the node's copy is no longer needed, on any thread but one call at a time.
  std::function<void(NodeId)> on_node_loaded = [](NodeId) {};
};

// Verifies the backup, and returns a client without a background thread whose reads and compares
// see the state that a restore would serve. It refuses every other item, and waits for a change.
// Blocks.
StatusOr<std::unique_ptr<Client>> open_backup(const std::string& backup_directory,
                                              const Catalog& catalog,
                                              const BackupClientOptions& options);

}  // namespace minitx
