// The Network of a real process: length-prefixed messages over TCP, with or without TLS.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "env/network.h"
#include "env/scheduler.h"
#include "runtime/socket_set.h"
#include "transport/output_pacer.h"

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
  // Set for a proxy's links between hosts. It paces every connection, the kernel queues few unsent
  // bytes, and several networks can listen on one port. Must outlive the network.
  OutputPacer* link_pacer = nullptr;
  uid_t owner_id = 0;  // ClusterConfig::owner_id.
};

// Adds what a proxy and its processes need.
class TcpNetwork : public Network {
 public:
  virtual SocketSet& get_socket_set() = 0;
  // Returns the proof of this process's credential; empty without TLS.
  virtual ByteView get_token() const = 0;
  // Returns what another process's token proves. Without TLS, any token proves kCluster.
  virtual std::optional<Credential> check_token(ByteView token) const = 0;
};

// Fails if the credentials cannot be loaded. `loop` must outlive the network, and the network its
// connections and listeners.
StatusOr<std::unique_ptr<TcpNetwork>> create_tcp_network(EventLoop& loop,
                                                         const NetworkOptions& options);

// Raises the soft limit on open descriptors to the hard limit. Call it before create_tcp_network,
// and before starting threads.
void raise_descriptor_limit();

}  // namespace minitx
