#include "proxy/proxy_network.h"

#include <utility>

#include "base/errors.h"
#include "config/cluster_process.h"
#include "proxy/proxy_socket.h"
#include "runtime/credentials.h"
#include "runtime/ring_connection.h"

namespace minitx {
namespace {

std::vector<std::unique_ptr<Connection>> connect_to_relays(SocketSet& sockets, ClusterId cluster_id,
                                                           bool is_server, uid_t owner_id) {
  std::vector<std::unique_ptr<Connection>> connections;
  for (ProxySocket& socket : connect_to_proxy(cluster_id, owner_id, is_server)) {
    connections.push_back(
        std::make_unique<RingConnection>(sockets, std::move(socket.descriptor), false));
  }
  return connections;
}

}  // namespace

NetworkOptions get_network_options(const ClusterConfig& config, Credential credential) {
  const Settings& settings = config.settings;
  NetworkOptions options{.credentials_directory = config.credentials_directory,
                         .credential = credential,
                         .owner_id = config.owner_id};
  // A client's buffers follow from its own requests.
  if (credential == Credential::kCluster && settings.max_buffer_bytes) {
    options.limits.max_buffer_bytes = *settings.max_buffer_bytes;
  }
  options.tls_resumption = settings.tls_resumption.value_or(options.tls_resumption);
  return options;
}

StatusOr<std::unique_ptr<Network>> create_process_network(EventLoop& loop,
                                                          const ClusterConfig& config,
                                                          Credential credential,
                                                          RoutingOptions routing) {
  const NetworkOptions options = get_network_options(config, credential);
  MINITX_ASSIGN_OR_RETURN(std::unique_ptr<TcpNetwork> tcp_network,
                          create_tcp_network(loop, options));
  const bool is_server = credential == Credential::kCluster;
  routing.cluster_id = config.cluster_id;
  routing.token = tcp_network->get_token();
  // Without TLS, every peer has the cluster's rights.
  routing.credential = routing.token.empty() ? Credential::kCluster : credential;
  routing.traffic_class = is_server ? TrafficClass::kServer : TrafficClass::kClient;
  routing.limits = options.limits;
  routing.always_relays_locally = config.settings.always_relay_local_replicas;
  SocketSet& sockets = tcp_network->get_socket_set();
  std::unique_ptr<Network> network = std::move(tcp_network);
  if (config.settings.use_proxy) {
    network = std::make_unique<RoutedNetwork>(
        loop, std::move(network),
        [&sockets, cluster_id = config.cluster_id, is_server,
         owner_id = find_trusted_owner(config, credential)] {
          return connect_to_relays(sockets, cluster_id, is_server, owner_id);
        },
        std::move(routing));
  }
  for (const ClusterProcess& peer : list_processes(config)) network->prepare_route(peer.address);
  return network;
}

}  // namespace minitx
