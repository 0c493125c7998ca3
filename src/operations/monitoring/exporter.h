// The HTTP server for Prometheus and for readiness probes. It asks the cluster on each request, so
// replicas need no HTTP server and an unobserved cluster does no work.
#pragma once

#include "administration/administration_client.h"
#include "config/address.h"

namespace minitx {

// Serves /metrics and /ready until the process ends. Returns only on an error.
Status run_exporter(const std::string& cluster_file, const HostAndPort& address);

}  // namespace minitx
