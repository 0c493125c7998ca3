// The Network of a client: connects through the host's proxy if one runs, and directly otherwise.
//
// A proxy that exits, refuses the client or stops answering fails the connections that it carries.
// Their replacements are direct. Once a proxy answers again, the direct connections fail in turn,
// all at once, so that a minitransaction is interrupted only once.
#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "runtime/tcp_network.h"

namespace minitx {

struct ProxyClientOptions {
  // After sending, a client pings a proxy that is silent for `ping_delay`, and leaves it if the
  // ping is unanswered for `ping_timeout`.
  Duration ping_delay = 500ms;
  Duration ping_timeout = 1s;
  // A client without a proxy looks for one after a random half to all of this time. The time
  // doubles when a proxy in use falls silent again, since the load may be the cause.
  Duration retry_delay = 5s;
};

// Honors the setting `use_proxy`. `loop` must outlive the network, and the network its connections.
StatusOr<std::unique_ptr<Network>> create_client_network(EventLoop& loop,
                                                         const ClusterConfig& config,
                                                         const ProxyClientOptions& options = {});

}  // namespace minitx
