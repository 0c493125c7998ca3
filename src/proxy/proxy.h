// The process `minitx proxy`: carries the connections of a host's clients over one connection per
// server. It keeps no state that matters; see docs/proxy.md.
#pragma once

#include <cstddef>

#include "config/cluster_config.h"
#include "minitx/status.h"

namespace minitx {

size_t get_default_proxy_thread_count();

// Serves until SIGTERM or SIGINT. Precondition: 1 <= thread_count <= kMaxProxyShardCount.
Status run_proxy(const ClusterConfig& config, size_t thread_count);

}  // namespace minitx
