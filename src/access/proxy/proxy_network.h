// The Network of a real client or server: a RoutedNetwork over TCP and the rings of the host's
// proxy.
#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "links/routed_network.h"
#include "runtime/tcp_network.h"

namespace minitx {

// Applies the settings of `config`.
NetworkOptions get_network_options(const ClusterConfig& config, Credential credential);

// A server has Credential::kCluster. Honors the setting `use_proxy`. Takes only the timeouts and
// the search interval from `routing`. `loop` must outlive the network, and the network its
// connections.
StatusOr<std::unique_ptr<Network>> create_process_network(EventLoop& loop,
                                                          const ClusterConfig& config,
                                                          Credential credential,
                                                          RoutingOptions routing = {});

}  // namespace minitx
