// The process `minitx proxy`: carries the connections of a host's clients over one connection per
// server. It keeps no state that matters; see docs/proxy.md.
#pragma once

#include <cstddef>
#include <span>

#include "config/cluster_config.h"
#include "minitx/status.h"

namespace minitx {

inline constexpr size_t kMaxProxyThreadCount = 64;
// Each thread has its own connections to the servers, and a busy connection needs fewer packets per
// message. So a thread takes this many clients before the next one takes any.
inline constexpr size_t kMinClientsPerThread = 128;

// Returns the index of the thread that takes the next client.
size_t select_proxy_thread(std::span<const size_t> client_counts);

size_t get_default_proxy_thread_count();

// Serves until SIGTERM or SIGINT. Precondition: 1 <= thread_count <= kMaxProxyThreadCount.
Status run_proxy(const ClusterConfig& config, size_t thread_count);

}  // namespace minitx
