#include "cli/snapshot.h"

#include <filesystem>

#include "administration/administration_client.h"
#include "backup/backup.h"
#include "backup/backup_client.h"
#include "base/errors.h"
#include "cli/progress_printer.h"
#include "runtime/temporary_directory.h"
#include "server/heap_trimmer.h"

namespace minitx::cli {

Status check_snapshot_credential(const ClusterConfig& config) {
  return AdministrationClient::create(config).status();
}

StatusOr<std::unique_ptr<Client>> take_snapshot(const ClusterConfig& config,
                                                const std::string& temporary_directory) {
  configure_heap();
  MINITX_ASSIGN_OR_RETURN(const auto directory, TemporaryDirectory::create(temporary_directory));
  const std::string& path = directory->get_path();
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog,
                          copy_cluster(config, {.output_directory = path,
                                                .report_progress = make_copy_progress_printer()}));
  ProgressPrinter progress("loaded", catalog.nodes.size(), "node");
  return open_backup(path, catalog, {temporary_directory, [&](NodeId node_id) {
                                       // Only frees the space early.
                                       std::error_code ignored_error;
                                       std::filesystem::remove_all(
                                           get_node_directory(path, node_id), ignored_error);
                                       progress.count_item();
                                     }});
}

StatusOr<std::unique_ptr<Client>> open_backup_snapshot(const std::string& backup_directory,
                                                       const std::string& temporary_directory) {
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, load_catalog(backup_directory));
  ProgressPrinter progress("loaded", catalog.nodes.size(), "node");
  return open_backup(backup_directory, catalog,
                     {temporary_directory, [&](NodeId) { progress.count_item(); }});
}

}  // namespace minitx::cli
