// Options that several of the commands that manage a cluster take.
#pragma once

#include <string>
#include <vector>

#include "administration/placement.h"
#include "cli/command.h"
#include "server/process_filter.h"

namespace minitx::cli {

// Like add_cluster_option, with the synonym --dir.
void add_directory_option(CLI::App& command, std::string& cluster_file);

// Adds --host, --node and --replica.
void add_replica_filter_options(CLI::App& command, ProcessFilter& filter);
// Adds --manager too.
void add_process_filter_options(CLI::App& command, ProcessFilter& filter);

// Adds --nodes, which it returns, --replicas and --node-size.
CLI::Option* add_node_options(CLI::App& command, PlacementOptions& placement);
// Adds --hosts, --hosts-file and --data-root.
void add_host_options(CLI::App& command, PlacementOptions& placement);

// Returns "1 node" or "2 nodes".
std::string format_count(size_t count, std::string_view noun);

}  // namespace minitx::cli
