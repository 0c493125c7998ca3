// The Network of a real process: length-prefixed messages over TCP, with or without TLS.
#pragma once

#include <memory>
#include <string>

#include "env/network.h"
#include "env/scheduler.h"
#include "runtime/event_loop.h"

namespace minitx {

// The limit of the first message that an accepted connection receives.
inline constexpr size_t kMaxFirstMessageBytes = size_t{64} << 10;

struct NetworkOptions {
  // ClusterConfig::credentials_directory. If set, every connection uses TLS. If empty, the network
  // refuses to connect to or listen on any address but a loopback address.
  std::string credentials_directory;
  // The credential that this process presents: kCluster for replicas, managers and administrative
  // commands. Listening with TLS requires kCluster.
  Credential credential = Credential::kClient;

  // A connection whose send queue exceeds this is closed.
  size_t max_send_queue_bytes = 4 * kMaxMessageBytes;
  // Bounds all send queues and partially received messages together. Above it, the connections
  // that hold the most memory are closed.
  size_t max_buffer_bytes = 16 * kMaxMessageBytes;
  // Bounds connecting, and the wait for the first message of an accepted connection.
  Duration handshake_timeout = 10s;
  // Whether a server issues and accepts session tickets.
  bool tls_resumption = true;
  // Whether listeners also accept the streams of proxies; see runtime/stream_acceptor.h.
  bool accepts_streams = false;
};

class ConnectionSet;
class FramedConnection;

// Adds what the two ends of a proxy need.
class TcpNetwork : public Network {
 public:
  virtual ConnectionSet& get_connection_set() = 0;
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
