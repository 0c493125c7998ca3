// The Network of a real process: length-prefixed messages over TCP, with or without TLS.
#pragma once

#include <memory>
#include <string>

#include "env/network.h"
#include "env/scheduler.h"
#include "runtime/socket_set.h"

namespace minitx {

struct NetworkOptions {
  // ClusterConfig::credentials_directory. If set, every connection uses TLS. If empty, the network
  // refuses to connect to or listen on any address but a loopback address.
  std::string credentials_directory;
  // The credential that this process presents: kCluster for replicas, managers and administrative
  // commands. Listening with TLS requires kCluster.
  Credential credential = Credential::kClient;

  ConnectionLimits limits;
  // Whether a server issues and accepts session tickets.
  bool tls_resumption = true;
  // Whether listeners also accept the streams of proxies; see runtime/stream_acceptor.h.
  bool accepts_streams = false;
};

// Adds what the two ends of a proxy need.
class TcpNetwork : public Network {
 public:
  virtual SocketSet& get_socket_set() = 0;
  // Like connect.
  virtual std::unique_ptr<FramedConnection> open_connection(const std::string& address,
                                                            ConnectionHandler& handler) = 0;
};

// Fails if the credentials cannot be loaded. `loop` must outlive the network, and the network its
// connections and listeners.
StatusOr<std::unique_ptr<TcpNetwork>> create_tcp_network(EventLoop& loop,
                                                         const NetworkOptions& options);

// Raises the soft limit on open descriptors to the hard limit. Call it before create_tcp_network,
// and before starting threads.
void raise_descriptor_limit();

}  // namespace minitx
