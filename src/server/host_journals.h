// Gives each thread of a proxy its host journals on the real disks.
#pragma once

#include <memory>

#include "config/cluster_process.h"
#include "links/stream_delegate.h"
#include "runtime/event_loop.h"

namespace minitx {

std::unique_ptr<StreamDelegateFactory> create_host_journals(const ClusterConfig& config,
                                                            EventLoop& loop, size_t thread_index);

// Returns the addresses of the replicas that `process` reaches through the proxy even if they are
// on its own host, so that they use host journals.
std::vector<std::string> list_journaled_neighbors(const ClusterConfig& config,
                                                  const ClusterProcess& process);

}  // namespace minitx
